# `cluster init` after a total loss opened shards that had had messages

**Found by** an independent check by a model, on real processes. Both cases said Healthy, and used an acknowledged index again.

## With other settings

**Cause.** The witnesses' positions name their cluster by the hash of its `init`. A cluster that had since gained a node was created again with four, and so took them for another's.

**Fix.** An empty shard closes if the witnesses knew it in any cluster. A node's next word replaces its last, so it repeats which shards those were.

**Tests.** `WitnessedPositionsTest.theShardsOfAnEarlierClusterAreKnownAndToldToTheWitnessesAgain` and `RolledBackTest.aShardOfAnEarlierClusterClosesOnlyAsItIsMadeAgain`. Both use a new call, so only the finder's script failed before the fix.

**And back again,** as another such check found: the new cluster's words replaced the old one's, so snapshots of the old one then reopened its shard. A node now repeats those positions too, and they count for disks of any other cluster (`disksThatGoBackToAnEarlierClusterLearnHowFarItHadCome`).

**Not taken:** counting every cluster's word against every log. A cluster that had followed a trial would have closed at its upgrade.

## With the witness lost too, and backups that came one at a time

**Cause.** One backup beside two replicas that think themselves whole is an ordinary repair. So the shard stayed open, with the backup's log or, if its term was the lower, with nothing.

**Fix.** A backup holds only what was committed, so one of those replicas must hold all of it. If none does they are set aside, and the shard closes with the backup.

**Test.** `BackupAfterInitTest`, for either order of terms. Both failed before the fix.

**Cost.** One optional field in a probe, and one in a replica's state.

## With a new shard that had outgrown the backup

**Cause.** Every creation of a shard counted its terms from 0. A new one that had logged more entries, in as late a term, passed for the backup's future. The backup was overwritten, or with equal terms taken for the start of the other log.

**Fix.** A new shard's first voter draws its first term at random, at least two million from any other draw and from 0 (`Lineage`). A log whose term is a million from a backup's does not hold it, so the shard closes with the backup.
If the backup meets only other backups, or a shard that has been resumed, it is the one that is set aside. Either way the files that were set aside give the shard what it lacks.

**Tests.** `BackupAfterInitTest.soDoesOneThatTheNewShardHasOutgrown`, which failed before the fix where the backup had the earlier term, and `ofTwoBackupsOfTheOldAndTheNewShardOneIsServedAndOneSetAside`, which fails too if the fix is [taken out](../tests-that-asked-less.md#seen-to-fail-at-last).
On real processes, a new cluster with 40 messages was given one old backup. It closed, and after `resume` members who had been offline read all of both wards.

**Not taken:** an id for each `init`, which must stay safe to repeat at any node. Nor the clock, since a quick second `init` would look like a few thousand elections.

**Left.** Two creations draw the same term once in 524,287 times, and two by 0.3.0 or earlier always begin at 0 (`TwoCreationsTest`, expected to fail). It matters only if the witnesses were lost in between, and the two then share no disk, so they can only draw.
More terms to draw from would lie above those of closed shards, which go by the clock and must be the latest. Stored logs would then compare the wrong way with new ones, which is a likelier harm than this.

**Cost.** No format changes. Terms have up to 13 digits. A new shard's other voters wait one more round of probes. A backup of a trial, given by mistake to a node of the cluster that followed it, now always closes the shard.

## With one old disk, and not a backup

**Found by** an independent check by a model, of the fix above, which had made it likelier.

**Cause.** A trial's disk came back on one node of three. One time in two its random term was the higher, however little it held, so its log passed for the best.

**Fix.** A starting replica of an open shard gives way if a serving replica, or a majority, has a log of another lineage. It is refilled, and its files stay in `shard-N.other-T`, since they may be the last copy.

**Test.** `BackupAfterInitTest.aDiskOfTheOldShardGivesWayAndIsKept`, for either order of terms. Both fail if the fix is taken out.

## With no majority, or a majority of old disks

**Cause.** One old disk, one new and one empty, all starting at once, were still ordered by term. And when an independent check by a model gave two nodes their trial disks back as the third restarted, the third set the only good copy aside.

**Fix.** `Lineage.isDisputed`. With none serving, a majority decides only if the witnesses know of no other lineage. Otherwise every replica stays unconfirmed, the empty one too, until the operator removes one side's folders.

**Not taken:** letting the witnesses' lineage win by itself. A witness's disk can be the trial's too, and waiting loses nothing.

**Tests.** `BackupAfterInitTest.anOldDiskBesideANewOneAndAnEmptyOneWaitsForTheOperator` and `soDoTwoOldDisksBesideTheOneThatTheWitnessesKnow`, which failed before the fix.

## With two old disks, and no witness that knows better

**Cause.** A majority still decided if the witnesses were empty, or were the trial's too. The only good copy was set aside.

**Fix.** While none serves, any mix of two creations waits for the operator. Neither the majority nor the witnesses are asked any more.

**Cost.** One old disk beside two good ones used to give way by itself though all three had restarted. It now waits too, since to the replicas that is the same case. Removing the old folder closes nothing. Beside a replica that serves, it still gives way at once.

**Tests.** `BackupAfterInitTest.andBesideOneThatNoWitnessKnows` failed before the fix, for either order of terms. The test of one old disk among three restarted ones was changed to expect the wait.
