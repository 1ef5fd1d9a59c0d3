# Unsent text at a shared PC could not be found

**Found by** a review of the page by a model.

**How it showed.** It was not offered at unlocking after a restore, or after a change of spare key.

**Cause and fix.** After a restore it was kept under the old part's id, and the outbox now covers every part. See [the page and the parts of a ward](bug-074-page-stays-on-old-part.md).

**After a change of spare key** it is sealed to a key that can no longer sign in. That key still opens it, so what it opens now waits in memory for the same user's next sign-in, and the locked screen says to give the old key first.

**Still open.** Someone who no longer has the old key cannot get the text. The PC is locked while the key changes, so nothing can seal it again. A copy that the authority could open would break the promise that no server reads a message.

**Test.** `SharedPcTest.whatHadNoReceiptComesBackIfTheOldPhraseIsGivenBeforeTheNew`. None shows the case of a restore at a shared PC.
