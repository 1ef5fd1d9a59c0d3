# Someone who was off duty was shown as covering

**Found by.** An independent check by a model, on real processes.

**How it showed.** Cleo covered for Ben, and then went off duty. Colleagues were still sent to her.

**Cause.** A cover was checked only when named.

**Fix.** A device checks the cover whenever it shows an absence, so she covers again once she is back. Someone who has left or has no device does not cover either.

**Test.** `QuietPhonesTest.someoneWhoIsOffDutyCoversOnlyOnceSheIsBack`.
