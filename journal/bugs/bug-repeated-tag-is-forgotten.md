# An order was saved under another patient than its author had just tagged

**Found by** an independent check by a model, of [the fix for renames](bug-order-gets-an-unseen-patient.md#a-rename-counted-as-having-read-the-tag-that-it-kept).

**How it showed.** Ben tagged Zed. Ada, who had not read that, tagged Zed too. Ben tagged another patient, and Ada's order was saved under that one.

**Cause.** A tag that repeats the title looks like a rename, so it was passed over, for an older title or none.

**Fix.** An own entry that repeats the title may be either. So the order is refused unless both readings give the present patient.

**Test.** `VersionsTest.anOrderIsNotGivenAnotherPatientThanTheOneWhomItsAuthorTaggedAgain`.
