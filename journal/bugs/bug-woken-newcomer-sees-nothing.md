# A new holder was woken and paged, and the page showed nothing

**Found by.** An independent check by a model, on real processes.

**How it showed.** She got the role by timetable while no member was online to let her in.

**Cause.** Only a member's device has the keys.

**Fix.** If the authority is calling her for a message that her device cannot show after 10 s, a notice names the caller and says to phone.

**Test.** `WhoIsCalledTest.aNewHolderWhomNobodyHasLetInIsToldWhomToPhoneAndIsStillCalled`.
