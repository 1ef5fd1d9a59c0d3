# A cancelled report that had only notes stood unmarked

**Found by** an independent check by a model.

**Cause.** Only results were put in doubt, and it had none.

**Fix.** Its notes are marked after a cancellation, or a correction with other notes.

**Test.** `DoubtByDefaultTest.aReportThatIsOnlyANoteIsPutInDoubtToo`, which failed first.
