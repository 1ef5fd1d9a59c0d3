# A transcript said "1 of 1" when three were called

**Found by.** An independent check by a model, of 0.4.0.

**How it showed.** One of three acknowledged an urgent message, which was then corrected. A call on a role read the same, though it had gone on to the backup.

**Cause.** The total was those who had answered plus those who still owed an answer. Nobody owes one to a corrected or settled call.

**Fix.** Such a call names who acknowledged it, and gives no total.

**Test.** `AnnotationsTest`.
