# A caller who acknowledged her own call kept the backup asleep

**Found by.** An independent check by a model, on real processes.

**How it showed.** A Java program acknowledged every urgent message that it followed, its own call too. Readers showed the call as unanswered, and the authority never woke the backup.

**Cause.** Readers ignore an answer by the call's author. The sender's wakings did not, and nor did two tests in `Annotations` of whether a corrected call had been answered.

**Fix.** `Calling` does not report such an answer, and `Annotations.isAnswered` leaves it out.

**Test.** `CallsTest.aCallersOwnAcknowledgementEndsNoWakingAndStartsNoPatience`.

**Not taken.** Ignoring every answer from the conversation's admin. The holder becomes that if the caller leaves, and her answer must count.

**Cost.** A saved acknowledgement in a role's conversation reads the cited entry once.
