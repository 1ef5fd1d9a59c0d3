# A rolled-back majority went on if no witness answered in 5 s

**Found by** reading the manual's limits, and shown on real processes by a model. Every disk was rolled back and the nodes started before the witness. An acknowledged index was used again.

**Cause.** The wait ended after 5 s, or 300 ms after the first witness. A node with an empty disk knew of no witness, and did not wait at all.

**Fix.** A shard whose majority has restarted waits for the authority's list, and then for every witness on it. `cluster status` says for whom. The operator's override is to start an empty witness, or to take it off the list.

**Test.** `WitnessedPositionsTest.nothingIsKnownUntilEveryWitnessHasAnswered` and `aNodeWithAnEmptyDiskWaitsToLearnWhoTheWitnessesAre`; `MajorityLossTest`, on real processes.

**Cost.** A restart of a majority and `cluster init` need every witness. Failovers and single restarts do not.

**A regression,** found by an independent check by a model: a dead replica that had been vouched for counted as restarted, so with its zone and the witness down one restart stopped the shard. It no longer counts (`RolledBackTest.norDoesOneThatRestartsBesideADeadReplicaWhichItShuns`).

## A snapshot from the last instant

**Found by** reading, and shown on real processes: copy every disk, save one message, kill the nodes at once and give them the copies. The shard went on, since positions were lodged only ten times a second.

**Fix.** The leader lodges a commit, and waits for one witness's answer, before its machine sees it. A witness answers on a thread of its own and without a sync. One that is down or a second late is not waited for.
The script now finds the shard closed. **Tests:** `RolledBackTest.theRecordHasACommandBeforeItsLeaderActsOnIt`, `WitnessedPositionsTest.aLeaderWaitsForAWitnessUntilThatHasUsedUpItsPatience`.

**Cost.** Every receipt and delivery takes one more round trip, to the nearest witness, and each batch one more signature. A witness that hangs pauses chat once, for 1.1 s. [The figures](../cost-of-the-fixes.md#waiting-for-a-witness) are for one on the same machine.

## A snapshot with memory

**Fix.** Nodes ping their witnesses ten times a second, so a resumed process soon finds its link gone, and hears the positions afresh. A replica that lacks one of them neither leads nor campaigns, which costs nothing, since Raft would not let it win.
It probes, and closes the shard if all are behind. A later term no longer makes up for a shorter log.

**Test.** `RolledBackTest.replicasThatNeverRestartedCloseOnceTheRecordShowsThemAllBehind`, with a stand-in for the witness. No real machine was resumed.

**Still open.** A send that is saved before the resumed leader has reached a witness reuses an index. A round trip before each proposal would narrow that, and cannot close it.
A resumed leader that reaches no witness holds the same bytes as one that was only paused while its witness died, and that one must go on. `ResumedMemoryTest` is the known issue.

## A witness whose log is damaged

RocksDB drops its log from the first bad page on, and a store that is set aside starts empty. Either lost the positions. Its strict mode was not taken, as it refuses to start after a plain power cut.
Each node's word is now in two small files under `positions/`, and nodes skip the copy whose signature fails. **Tests:** `LodgementStoreTest`, `DamagedFilesTest`.

## A witness that was rolled back too, or was down

Take two worlds. In one, a site loses power at 02:00 and returns at 09:00. In the other it runs until 08:00, and returns at 09:00 from snapshots of 02:00. Every disk holds the same bytes in both, and every clock shows the same time.
Only devices know better, and each may be switched off for any length of time. So whatever a shard does in the first world it does in the second: it either never takes a message after a power cut, or reuses an index.
The same holds if the witness was down from 02:00, unless chat stops with it. Both are in `RolledBackWitnessTest`, as known issues.

**Lodging with the authority too cannot mend it,** even if that is not rolled back. Chat must go on while the authority is down, since losing one server may stop nothing. Let it be down from 02:00 to 09:00 in both worlds, and its disk is the same in both too.
It could only make the bug rarer, and only if every restart of the nodes waited for it, since one that gives up on it misses its word. That would let one dead authority keep a hospital from starting after a power cut. So it was not built.
