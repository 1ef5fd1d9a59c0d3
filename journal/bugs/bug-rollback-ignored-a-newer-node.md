# A rollback ignored the word of a node that the old disks never knew

**Found by** an independent check by a model.

**How it showed.** The nodes were snapshotted and then replaced, and the witness got a new disk. A message was saved. The snapshots were started, and gave its index to another.

**Cause.** Only the words of the shard's hosts counted, by the old map. That relied on an old host's last word, which nobody repeats to an empty witness.

**Fix.** Every node's word counts, at a restart and for resumed memory. The model always counted them all, which is why it missed this.

**Cost.** [A dishonest node](bug-059-one-node-closes-a-shard.md) can now have any shard closed, and not only its own. A closed shard loses nothing.

**Tests.** `RolledBackTest.oldCopiesAreExposedByALaterHostThatTheyNeverKnew` and `soAreReplicasThatNeverRestarted`.
