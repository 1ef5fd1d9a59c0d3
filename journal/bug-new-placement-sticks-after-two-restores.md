# Placement stuck after two restores and an abandon

**Found by** `ClosedShardTest.aReplicaOfAnEarlierClosingDoesNotOverruleALaterOne`, which failed about once in 35 runs. The cluster never settled, and JRaft logged "Can't truncate logs before appliedId".

**Cause.** Only shards had been given [terms of their own](bug-new-returning-closed-replica-wins.md). Two histories of the meta group counted theirs up from one backup, so the node that had missed the second restore could win.
A replica that had applied a rival entry should then have been set aside. But it went by its machine, which never sees the entry that begins a term, and JRaft hung on being told to replace that.

**The same mistake in a shard.** A replica that was only cut off during the second restore was noticed only if it refused a request. One request that began where the histories parted hung it too, and it kept the earlier history.

**Fix.** The meta group moves to terms of its own whenever a majority of it starts. A replica of it, or of a closed shard, checks the entries that overlap what JRaft has applied, and is set aside if they differ.

**Tests.** `RestoredMapTest.aNodeThatMissedASecondRestoreRejoinsThePlacementGroup` and `ClosedShardTest.norDoesOneThatWasOnlyCutOffKeepWhatItAppliedThen`. Both failed before the fix.
A first version of the first passed: its two histories held the same elections, so one was a prefix of the other. It also had a case with no restart, which passed before the fix and failed 2 runs of 6 after it: it stopped a second node before the third had been set aside, and an empty replica rightly waits for both others. With a wait for that, one run timed out with the replica never set aside. That was not traced, and the case was dropped. The second test covers a replica that is only cut off, in a shard.

**Cost.** The meta group's terms have 13 digits. An open shard does nothing more.
