# A restored ward went on with one owner's word

**Found by** reading. It was a stated limit of [two owners](../two-owners.md).

**How it showed.** One owner confirmed a removal while it was cut off from the other. It was down after a restore, so devices showed a warning and went on, and the removed member read new messages.

**Cause.** An answer that lacked one owner counted as complete.

**Fix.** It counts as no answer: nothing is sealed, granted or founded on it. A device that had stored such an answer asks again. The warning is gone.
Calling a removal done only once both have it would not help, since it is in force before that.

**A first try** always needed both. Then the loss of one witness, long after a restore, kept a new device from sending (`SendingAfterRestoreTest`). So an owner now says whether the other has fed it since the restore, and if so its answer is enough.

**Cost.** A restored ward waits for an owner that has been dead since the restore, until an empty one is started in its place.

**Test.** `TwoOwnersTest.aRestoredWardWaitsForTheOwnerThatConfirmedARemovalAlone`.
