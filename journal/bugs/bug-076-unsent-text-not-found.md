# Unsent text at a shared PC could not be found

**Found by** a review of the page by a model.

**How it showed.** It was not offered at unlocking after a restore, or after a change of spare key.

**Cause and fix.** After a restore it was kept under the old part's id, and the outbox now covers every part. See [the page and the parts of a ward](bug-074-page-stays-on-old-part.md).

**After a change of spare key** it is sealed to a key that can no longer sign in. That key still opens it, so what it opens now waits in memory for the same user's next sign-in, and the locked screen says to give the old key first.

**Still open.** Someone who no longer has the old key cannot get the text. The PC is locked while the key changes, so nothing can seal it again. A copy that the authority could open would break the promise that no server reads a message.

**Test.** `SharedPcTest.whatHadNoReceiptComesBackIfTheOldPhraseIsGivenBeforeTheNew`. None shows the case of a restore at a shared PC.

**Other keys that were weighed.** The text must be sealed before the new spare key exists, so only a secret that reaches that key later would do. A conversation's key does, but every member has it,
and a colleague at the same PC could read the drafts. The user's devices share no other secret. `SharedPcTest.whatHadNoReceiptComesBackThoughTheSpareKeyHasChanged` stays expected to fail.

**Two more were proposed** by [a check of that argument](../arguments-that-were-checked.md). We followed both through the code, and built neither.

- Seal it to the user's own devices too. The PC must then ask one of them to open it for the new sign-in, which is a new message between programs. This is the design to use once formats may change: the PC seals only a random key to each device, and a device seals that to the new spare key.
- Seal it under the key of a conversation of one. Devices seat the records keeper in it like any other, so it would not be the user's alone. To exempt it, and to keep it out of every list, takes a new mark on a conversation.

## A fast clock, and a false reason

**Found by** an independent check by a model, which read the first and saw the second.

**How it showed.** A PC whose clock jumped a month ahead deleted the unsent text of every locked stay. One that was over 14 hours fast ended each sign-in at once. A revoked phrase was told that the authority "did not answer", and to try again.

**Cause.** Text expired by the PC's clock alone. The authority's refusal closes the connection, and every close counted as silence.

**Fix.** Text is deleted only during a sign-in whose certificate also shows that it is old. A sign-in ends by the hospital's time. A revocation is reported as one.

**Tests.** In `SharedPcTest`, `unsentTextOutlastsAFastClockAndGoesOnceASignInShowsThatItIsOld` and `whatHadNoReceiptComesBackIfTheOldPhraseIsGivenBeforeTheNew`. Both failed first.

**Cost.** Sealed text stays past its 30 days on a PC at which nobody signs in. With a fast clock it can go up to 14 hours early.
