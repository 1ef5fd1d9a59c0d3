# An abandoned node that returned after a restore never caught up

**Found by** an independent check by a model, on real processes. It stayed "0 behind", and the cluster never settled.

**Cause.** It had applied a history that the shard had lost, and no leader could overwrite that.

**Fix.** [The longer history wins](bug-150-backups-one-at-a-time.md) until the shard is resumed, and after that the latecomer is set aside and refilled. So is any replica whose leader contradicts what it has applied.

**Test.** `ClosedShardTest.anAbandonedNodeThatReturnsIsFollowedUnlessTheShardWasResumed`.

**Cost.** A refill. What only that node held is [given back](bug-new-set-aside-files-not-served.md).
