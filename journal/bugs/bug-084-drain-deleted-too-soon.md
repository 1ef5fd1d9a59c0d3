# A drain deleted a replica before its successor had caught up

**Found by** an independent check by a model, on real processes. The old replica went when the new one had 7 of 150 MB. One lost disk after a power cut then closed the shard.

**Cause.** JRaft calls a newcomer caught up within 1,000 entries of any size, and the two staying voters could commit the change by themselves. The leader then declared the move done.

**Fix.** The margin is 16 entries, and the move is done only once each newcomer serves and has applied the change of voters.

**Test.** `LargeBacklogTest.aDrainedReplicaIsDeletedOnlyOnceItsSuccessorHoldsEverything`, which failed before the fix.

**Cost.** A drain takes as long as the copy does.

**A regression,** found by an independent check by a model: if the old node was dead and its successor crashed just after becoming a voter, the move could neither end nor be called off. It now ends as soon as the dropped voter is down (`GrowAndRepairTest.deadNodeIsReplacedThoughItsSuccessorStallsOnceItIsAVoter`).
