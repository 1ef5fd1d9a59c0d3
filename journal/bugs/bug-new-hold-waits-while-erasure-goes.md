# After a restore, a hold waited while an erasure went ahead

**Found by.** An independent check by a model, on real processes.

**How it showed.** Nobody had written in a restored ward. The keeper's hold stayed pending. An admin's later `erase` founded the successor, and landed first.

**Cause.** The keeper is a guest, whom a policy seats after the founding, and a founder must be a member.

**Fix.** A founding can name its first seat as the keeper's. Members check that against the old chain with the other seats, and the next policy removes that guest like any other.

**Test.** `HoldsAfterRestoreTest.theKeeperHoldsAWardInWhichNobodyHasWrittenSince` and `aKeeperWhoFoundedTheSuccessorIsStillReplaced`.

**Cost.** A new form of founding. Having members found every successor at once was rejected: it fails when the only admin is a bot that runs once a night.
