# Locking a shared PC forgot what had just been read

**Found by.** An independent check by a model, on real processes.

**How it showed.** Messages that were read in the last 5 s before a lock were unread at the next sign-in.

**Cause.** Read marks go to the relay at a pace, and the stay ended without waiting for them.

**Fix.** Ending a stay sends every mark that waits, and waits for them within the 3 s that it already allows for sends.

**Test.** `KeyedThrottleTest.aFlushStartsAllThatWaitAndEndsWithTheLast`, which does not cover the call from the worker. A test in a browser was tried and removed: it could not tell when the page had counted a message as read, and so failed under load.

**What was weighed, or went wrong.** A reload ends the worker with no such wait, so it can still leave a message unread, as can a lock within half a second of its arrival. That errs on the safe side.

**Cost.** One more round trip at a lock, behind a blank screen.
