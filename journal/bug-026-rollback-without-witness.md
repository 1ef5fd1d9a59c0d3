# A rolled-back majority went on if no witness answered in 5 s

**Found by** reading the manual's limits, and shown on real processes by a model. Every disk was rolled back and the nodes started before the witness. An acknowledged index was used again.

**Cause.** The wait ended after 5 s, or 300 ms after the first witness. A node with an empty disk knew of no witness, and did not wait at all.

**Fix.** A shard whose majority has restarted waits for the authority's list, and then for every witness on it. `cluster status` says for whom. The operator's override is to start an empty witness, or to take it off the list.

**Test.** `WitnessedPositionsTest.nothingIsKnownUntilEveryWitnessHasAnswered` and `aNodeWithAnEmptyDiskWaitsToLearnWhoTheWitnessesAre`; `MajorityLossTest`, on real processes.

**Still open.** A snapshot that holds memory or is from the last 0.2 s, and witnesses that were rolled back too. The first two need each receipt to wait for a witness, which was not tried.

**Cost.** A restart of a majority and `cluster init` need every witness. Failovers and single restarts do not.

**A regression,** found by an independent check by a model: a dead replica that had been vouched for counted as restarted, so with its zone and the witness down one restart stopped the shard. It no longer counts (`RolledBackTest.norDoesOneThatRestartsBesideADeadReplicaWhichItShuns`).
