# A backup who opened the page was called no more

**Found by.** An independent check by a model, on real processes.

**How it showed.** The caller's clock was fast, so the authority woke the backup before her page asked her to answer. After that visit she got no push or page.

**Cause.** Her device took "not outstanding yet" for "owes nothing", and told the authority that she had answered, which it keeps for good.

**Fix.** A device says that only if its user has answered, or the call is over. Someone who cannot answer withdraws only until a later statement names them. A backup's device that hears from the authority that a call is overdue passes it on at once. [Calls are now stated whole](bug-newcomer-is-never-called.md).

**Test.** `WhoIsCalledTest.aBackupWhoLooksIsAskedToAnswerAndIsStillCalled` and `someoneWhoWasRemovedAndLookedIsCalledAgainOnceSheIsBack`.
