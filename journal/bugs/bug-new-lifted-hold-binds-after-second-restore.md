# A lifted hold forbade erasure after a second restore

**Found by.** An independent check by a model, on real processes.

**How it showed.** A hold stood at one restore, and was lifted in the successor. After another restore the first part could never be erased.

**Cause.** The old shard took the keeper's release only from the part that held the order.

**Fix.** It takes one from any part in between, on her signature.

**Test.** `HoldsAfterRestoreTest.aHoldThatWasLiftedStaysLiftedThroughASecondRestore`.

**Cost.** None.
