# A repeated strict send got an error after a restore

**Found by.** An independent check by a model, on real processes.

**How it showed.** A bot repeated a strict send to a role under its id. It got `error`, which means that the send never lands, although it had been saved.

**Cause.** Its `seen` fitted two parts. That was checked before the id.

**Fix.** A repeat is not refused for its `seen`.

**Test.** `RestoreIT.aProgramsIndexNeverPicksBetweenTwoCalls`.

**Cost.** None.
