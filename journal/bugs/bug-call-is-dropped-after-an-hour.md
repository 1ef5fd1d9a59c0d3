# A call that had waited an hour for the authority was dropped

**Found by.** An independent check by a model, on real processes.

**How it showed.** An urgent message was saved while the authority restarted, and its device next ran 65 minutes later. Nobody was woken or paged.

**Cause.** `Wakes` threw away all that had waited an hour, though a call lasts for twelve.

**Fix.** It waits for a shift. [Calls are now stated whole](bug-newcomer-is-never-called.md).

**Test.** `WhoIsCalledTest.aCallOutlastsAnHourWithoutTheAuthorityDuringWhichTheCallerIsToldToPhone`.
