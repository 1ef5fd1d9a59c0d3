# A holder's call to her own role called nobody at first

**Found by.** An independent check by a model, on real processes.

**How it showed.** It was saved with no warning, and the backup heard of it only after the patience.

**Cause.** The first to be called is the holder, and a caller is never called.

**Fix.** Such a call goes to the backup at once.

**Test.** `WhoIsCalledTest.aHolderWhoCallsHerOwnRoleCallsTheBackupAtOnce`.
