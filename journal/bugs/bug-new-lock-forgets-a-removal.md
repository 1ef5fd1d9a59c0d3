# Locking a shared PC forgot a removal

**Found by.** An independent check by a model, on real processes.

**How it showed.** An admin removed someone as the network stalled, and locked the PC. The removal was not made, nobody was told, and its subject read on.

**Cause.** Only messages were carried over to the next sign-in.

**Fix.** A change that is pending at a lock leaves a notice, which the locked screen counts and the next sign-in shows.

**Test.** `CarryOverTest.aChangeThatWasWaitingAtALockIsNotForgotten`.

**What was weighed, or went wrong.** Making the change again at unlocking could undo what another admin had decided in the hours between.

**Cost.** The notice can be needless, if the change had landed with no receipt.
