# "Not reached yet" was shown just when nobody was being called

**Found by.** An independent check by a model, on real processes.

**How it showed.** With the authority down, or ignorant of a call, the warning to phone went away.

**Cause.** The authority listed those whom it could not wake, so an empty list or no answer read as good news.

**Fix.** It lists those whom it is waking. Everyone else counts as not woken, and with no answer the sender is told to phone.

**Test.** `WhoIsCalledTest.aCallOutlastsAnHourWithoutTheAuthorityDuringWhichTheCallerIsToldToPhone`.
