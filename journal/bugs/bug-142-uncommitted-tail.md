# A closed shard served an entry that had never been committed

**Found by** an independent check by a model, on real processes. A leader was cut off with "give dose" in its log. The other site saved "stop dose" at that index, and was later lost. The survivor's log refilled the shard, and an honest node was proved to have forked.

**Cause.** The best surviving log was taken whole, though only the lost majority could have said whether its end was committed.

**Fix.** As a shard closes, `Closing` cuts each log after its last known commit if there is reason for doubt: the replica lost the lead in that term, or (with five replicas) lost its leader, or the witnesses know of a later term. A backup holds only committed entries.

**Test.** `ClosedShardTest.whatACutOffLeaderCouldNotCommitIsNeverServed`, which failed before the fix.

**Not taken:** always cutting. After a power cut the survivor's record of commits is a quarter of a second old, so saved messages would go for no reason.

**Cost.** One more sync when a leader steps down. A cut can drop up to half a second of entries that were committed, which devices then hand back.

**A leader that crashed** never saw its term end, and kept such a tail if no witness had heard of a later term. Its vote for itself now counts as reason for doubt (`norIsWhatALeaderHadNotCommittedWhenItCrashed`).
What the witnesses know to be committed is kept, and they now hear of each commit before its receipt. So a cut drops saved entries only if the witnesses were down or lost too. A backup by 0.3.0 does not say what was committed, and is taken whole.

**Both stay open,** as `DoubtfulTailTest`. The survivor's disk is the same whether or not its tail was committed, so either rule is wrong in one case. For a crashed leader we cut, since devices can give back what was saved, and nobody can take back a fork.
For a backup we keep, since all of its log is in doubt. Syncing each commit before its receipt would settle the first, at a second sync in a row for every send. Doing so only while no witness answers would miss a witness that loses its disk. Neither was built.
Asking the operator before such a backup is used would change no outcome: they know no more than the disk does, and have no other copy.

**That cut saved messages,** as an independent check by a model showed on real processes, in two ways. A leader that had yet to reach its witness took silence for ignorance. And a closed shard's own positions replaced those of the open one, and passed for a later term.
A replica now closes only once it has heard the witnesses, or a probe has brought their words, and a closed shard lodges under another number (`aCrashedLeaderCutsNothingThatAWitnessWhichIsLateKnowsOf`, `aLatecomerLosesNothingThatItsMachineHadYetToSync`). So a latecomer waits for the witnesses too.

**The backup's test** at first had a saved order stand in, and so asked for a loss. Its order is now one in whose place another was saved, and the one before it must be served.
The witnesses' later term shows that such a log *may* end in rivals, but not where they begin, since each node's word replaces its last. Cutting the whole term would drop weeks of saved messages, and nothing marks a backup as made by 0.3.0.
