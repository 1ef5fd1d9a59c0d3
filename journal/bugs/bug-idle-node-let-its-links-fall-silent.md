# A shard on nodes that had held no replica waited for a dead witness

**Found by** an independent check by a model, on real processes.

**How it showed.** One witness of three was dead. `cluster grow` put a shard on three nodes that had held no replica. It got no leader, and every node said that it was not ready.

**Cause.** A node pinged the witnesses only once it had a replica. Its first ping thus ended a long silence, and [a silent link](bug-link-outlived-a-resumed-node.md) counts as no proof against a rollback. A shard that has no panel yet then needs every witness.

**Fix.** Every node pings from its start, so the case is gone (`WitnessedPositions`).

**Test.** `WitnessedPositionsTest.aNodeThatHasNoReplicaYetKeepsItsLinksFromFallingSilent`, seen to fail first.

**Cost.** Up to ten pings a second to each witness, from nodes that have no replica.

**Left.** A real stall beside a dead witness has the same effect (`NoWitnessTest`).
