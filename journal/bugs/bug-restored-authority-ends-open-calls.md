# A restored authority ended every open call

**Found by.** An independent check by a model, on real processes.

**How it showed.** Pushes and pages stopped, and the sender, who was online, saw "not reached yet".

**Cause.** Open calls were only in the authority's notes.

**Fix.** [Calls are now stated whole](bug-newcomer-is-never-called.md). A statement has the age of its call, so pages and backups are not put off.

**Test.** `WhoIsCalledTest.anAuthorityThatHasLostItsCallsIsToldAgainAndMeanwhileTheCallerIsNotMisled`.
