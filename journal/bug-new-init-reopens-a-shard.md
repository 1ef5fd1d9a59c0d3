# `cluster init` after a total loss opened shards that had had messages

**Found by** an independent check by a model, on real processes. Both cases said Healthy, and used an acknowledged index again.

## With other settings

**Cause.** The witnesses' positions name their cluster by the hash of its `init`. A cluster that had since gained a node was created again with four, and so took them for another's.

**Fix.** An empty shard closes if the witnesses knew it in any cluster. A node's next word replaces its last, so it repeats which shards those were.

**Tests.** `WitnessedPositionsTest.theShardsOfAnEarlierClusterAreKnownAndToldToTheWitnessesAgain` and `RolledBackTest.aShardOfAnEarlierClusterClosesOnlyAsItIsMadeAgain`. Both use a new call, so only the finder's script failed before the fix.

**And back again,** as another such check found: the new cluster's words replaced the old one's, so snapshots of the old one then reopened its shard. A node now repeats those positions too, and they count for disks of any other cluster (`disksThatGoBackToAnEarlierClusterLearnHowFarItHadCome`, not run before the fix).

**Not taken:** counting every cluster's word against every log. A cluster that had followed a trial would have closed at its upgrade.

## With the witness lost too, and backups that came one at a time

**Cause.** One backup beside two replicas that think themselves whole is an ordinary repair. So the shard stayed open, with the backup's log or, if its term was the lower, with nothing.

**Fix.** A backup holds only what was committed, so one of those replicas must hold all of it. If none does they are set aside, and the shard closes with the backup.

**Test.** `BackupAfterInitTest`, for either order of terms. Both failed before the fix.

**Left.** If the empty shard has by then logged more entries than the backup holds, in as late a term, it passes for the backup's future. That has no test yet. Telling them apart needs an id for each `init`, which must stay safe to repeat at any node.

**Cost.** One optional field in a probe, and one in a replica's state.
