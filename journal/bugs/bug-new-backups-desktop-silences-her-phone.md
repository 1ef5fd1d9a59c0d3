# The backup's desktop kept her phone from being woken

**Found by.** An independent check by a model, on real processes.

**How it showed.** Nobody answered a call on a role. The backup had a desktop running with nobody at it, and her phone was never woken, in three calls of three.

**Cause.** Her desktop told the authority that the call was overdue. The authority spared whoever asked, as it does a caller, and noted her as woken.

**Fix.** Only the caller is spared.

**Test.** `WakingTest.theBackupsPhoneIsWokenThoughHerOwnDesktopPassesTheCallOn`, which failed first.

**Cost.** If the authority does not know the call, a caller who is on the rota may be woken too.
