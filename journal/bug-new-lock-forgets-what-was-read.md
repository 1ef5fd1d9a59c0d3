# Locking a shared PC forgot what had just been read

**Found by.** An independent check by a model, on real processes.

**How it showed.** Messages that were read in the last 5 s before a lock were unread at the next sign-in.

**Cause.** Read marks go to the relay at a pace, and the stay ended without waiting for them.

**Fix.** Ending a stay sends every mark that waits, and waits for them within the 3 s that it already allows for sends.

**Test.** `SharedPcTest.whatWasReadJustBeforeALockStaysRead`.

**What was weighed, or went wrong.** A reload ends the worker with no such wait, so it can still leave a message unread. That errs on the safe side.

**Cost.** One more round trip at a lock, behind a blank screen.
