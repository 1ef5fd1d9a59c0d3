# Saved messages lay in files that were set aside, and were not served

**Found by** reading the limits of earlier fixes. A node that came after `cluster resume`, a damaged lone replica, and three replicas that were each damaged were all set aside. The shard then served less than its own disks held, until a device handed it back.

**Cause.** A replica was either followed whole or not at all.

**Fix.** A node of a closed shard reads its set-aside replicas as a device would its store, and sends the leader the entries, keys and files that the shard lacks (`Remnant`, `Salvage`). It skips a damaged record and a rival branch.
A conversation goes on past a damaged entry once another node or a device has supplied that. A backup is first rebuilt from its snapshot and log.

**Test.** `RemnantTest`, and `SetAsideReplicaTest` on real processes.

**What is left.** The shard still closes. Entries are found through later ones, so damage can hide up to a whole subtree of earlier entries in that copy. A copy whose table of conversations is damaged, in its snapshot too, gives nothing. Read marks are not given back.

**Cost.** Until the operator deletes the folder, each start reads its keys and files again, in the background. Two new messages between nodes, and one new field in the log.

**Two gaps,** found by an independent check by a model. A latecomer gave back only what its machine had synced, so it now notes how much of its log is beyond doubt as it is set aside (`ClosedShardTest.aLatecomerLosesNothing…`).
And a backup that was still being copied in was read once, and never again. It is now read when its files have stopped changing, and again if they change (`SetAsideReplicaTest`).
