# An eleventh team call turned the first into an error

**Found by.** An independent check by a model, on real processes.

**How it showed.** A `pipe` gave an `error` for a saved team call once ten more had followed, and never reported its answer.

**Cause.** A device kept only its last ten.

**Fix.** It keeps those of the shift, up to 1,000.

**Test.** `WhoIsCalledTest.aTeamCallCanBeWatchedAfterTenLaterOnes`.
