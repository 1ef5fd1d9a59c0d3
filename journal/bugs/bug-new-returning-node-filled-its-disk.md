# A node whose disk was over half full could not return

**Found by** an independent check by a model, on real processes. It filled its disk and ended, at every start.

**Cause.** A snapshot was fetched beside the old files, with no check of room.

**Fix.** The download checks first, and at each chunk. If it does not fit, the replica deletes its old and its damaged files, but only while a majority without it serves. Otherwise it waits.

**Test.** `ReturningReplicaTest.replicaWithNoRoomForASecondCopyDropsItsOwnOnlyOnceTheOthersAreAMajority`.

**Cost.** Such a replica counts as an empty disk until it is refilled.
