# A revoked witness's word still counted

**Found by.** An independent check by a model, on real processes.

**How it showed.** The witness's key was revoked while it ran. Devices connected to it anew, and `remove` said that the witness kept the change. Nodes took its answer at a restart.

**Cause.** A node's word bears a signature, which is checked against the revocation list. A witness's is only what comes over its connection, and the dialling end checked the role alone.

**Fix.** Each host tells the device which certificate a server proved, and the device hears no frame from a revoked witness (`ServerLink`). Between nodes and witnesses, both ends hang up at the first frame from a revoked peer (`UnlessRevoked`).

**Test.** `RevokedWitnessTest`, seen to fail first, and `WebSocketTest`. `WitnessedPositionsTest.aRestartedNodeHangsUpOnARevokedWitnessAndWaitsForItsSuccessor` covers the positions that a starting node asks for, which the first fix had missed. It fails with that part undone. No test has a browser meet a revoked witness.

**Cost.** A revoked witness counts as down, so removals stay pending and restarted shards wait until its key is replaced. Each frame from a witness costs one look-up in memory.
