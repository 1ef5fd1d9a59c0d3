# `outbox` called a removal done that no witness had

**Found by.** An independent check by a model, which saw it once.

**How it showed.** With the witness down, `remove` exited with 4. `outbox` then said that every change was saved, and exited with 0, although a restore could still undo it.

**Cause.** The wait for the witness was held in memory, and ended with the command.

**Fix.** The wait is stored, and the next process takes it up. `outbox` waits for it, and exits with 4 if it lasts.

**Test.** `WitnessedChangesTest.aDeviceThatIsOpenedAgainStillKnowsThatNoWitnessHasItsRemoval` and `OutboxIT.aRemovalThatNoWitnessKeepsIsNotCalledDoneByALaterCommand`.

**Cost.** A summary reads one more note. A removal, hold or order to erase writes it twice.
