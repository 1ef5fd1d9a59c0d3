# A new keeper was never seated in a quiet, restored ward

**Found by.** An independent check by a model, on real processes.

**How it showed.** After a restore a new keeper was named. `records find` said that nothing matched, and the old keeper stayed.

**Cause.** A closed chain takes no entry, and only a send founded its successor.

**Fix.** A change of keeper has a member's device found it, at the pace at which it would seat the keeper.

**Test.** `HoldsAfterRestoreTest.aNewKeeperIsSeatedInAWardInWhichNobodyHasWrittenSince`.

**What is left.** Like anyone who is added after a restore, the new keeper cannot read what came before it.
