# A restore split a ward that an admin had continued since the backup

**Found by.** An independent check by a model, on real processes.

**How it showed.** A member who had been away founded a second successor, and the two took messages side by side.

**Cause.** The witness kept only the foundings that follow a restore.

**Fix.** It keeps those made by hand too, under a limit of their own. A device that finds an admin's there hands it back, and refuses sends to the old id with `CONTINUED`.

**Test.** `OneSuccessorTest.aWardThatWasContinuedByHandSinceTheBackupGetsNoSecondSuccessor`.

**Cost.** `continue` is reported as done only once the witness keeps it.

**Left.** If the witness has lost that founding too, and its holders are offline, nobody can know of it, and the ward gets a successor. See [what happens once the founding is back](../split-by-a-restore.md).
