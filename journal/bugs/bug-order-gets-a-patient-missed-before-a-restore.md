# An order was given a patient whom its author had missed before a restore

**Found by** a review by a model, as what [an earlier fix](bug-java-order-gets-an-unseen-patient.md) had left.

**How it showed.** A bed was tagged Ada and then Bo, a message named Bo, and the ward was restored. A program that declared `missedBeforeRestore` sent an order, which was saved under Bo.

**Cause.** That flag does not say what was missed, and the device counted every message of the earlier part as shown.

**Fix.** With the flag, those messages can show that the author knew another patient, but not that she knows the present one.

**Cost.** An author who did see that message, and missed another, is refused too, unless her read mark has the tag. That includes `pipe`. It lasts until she names the patient, or a colleague does after the restore.

**Test.** `VersionsTest.norOneWhomOnlyAMessageThatItMayHaveMissed…`, which failed first.
