# A damaged replica's files stayed after its shard had moved away

**Found by** an independent check by a model, on real processes. No erasure could reach them.

**Cause.** They were deleted only once a replica on the same node was whole again.

**Fix.** They also go once the shard has left the node and all its voters serve. A second damage no longer deletes the files of the first, which may hold more.

**Test.** `GrowAndRepairTest.damagedFilesGoOnceTheirShardIsWholeElsewhere`.

**Cost.** None.
