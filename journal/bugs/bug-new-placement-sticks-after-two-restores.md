# Placement stuck after two restores and an abandon

**Found by** `ClosedShardTest.aReplicaOfAnEarlierClosingDoesNotOverruleALaterOne`, which failed about once in 35 runs. The cluster never settled, and JRaft logged "Can't truncate logs before appliedId".

**Cause.** Only shards had been given [terms of their own](bug-new-returning-closed-replica-wins.md). Two histories of the meta group counted theirs up from one backup, so the node that had missed the second restore could win.
A replica that had applied a rival entry should then have been set aside. But it went by its machine, which never sees the entry that begins a term, and JRaft hung on being told to replace that.

**The same mistake in a shard.** A replica that was only cut off during the second restore was noticed only if it refused a request. One request that began where the histories parted hung it too, and it kept the earlier history.

**Fix.** The meta group moves to terms of its own whenever a majority of it starts. A replica of it, or of a closed shard, checks the entries that overlap what JRaft has applied, and is set aside if they differ.

**Tests.** `RestoredMapTest.aNodeThatMissedASecondRestoreRejoinsThePlacementGroup` and `ClosedShardTest.norDoesOneThatWasOnlyCutOffKeepWhatItAppliedThen`. Both failed before the fix.
A first version of the first passed: its two histories held the same elections, so one was a prefix of the other.

**Cost.** The meta group's terms have 13 digits. An open shard does nothing more.

## The cluster said that it was settled before that replica had been set aside

**Found by** the first test's case with no restart, which failed in 2 runs of 6, and later in 1 of 8. It was wrongly dropped for a while, and is back as it was.

**Cause.** Once its link returned, the replica that had missed the restore reported itself as serving, until its leader tried it again about a second later. `cluster status` said Healthy meanwhile, so a second node was stopped. The first was then set aside, and an empty replica waits for both others.

**Fix.** The meta group and a closed shard are settled only when their voters are in one term. A follower of either is catching up until its log has an entry of its leader's term.

**Tests.** That case passed 36 runs of 36. `StatusViewTest.aRestoredClusterIsNotSettledUntilEveryReplicaHasHeardFromItsLeader` failed before the fix.

**A wrong guess.** A version of the test that waited for the replica to be set aside once timed out, which was taken for a second bug. In that run the node had restarted some 40 ms before it was cut off. A meta replica applies nothing until it hears of a commit, and Raft may replace what was never applied.
In the 36 runs, the replica was not set aside in 26, and in each of those it was the last to have restarted. It rejoined in all.
