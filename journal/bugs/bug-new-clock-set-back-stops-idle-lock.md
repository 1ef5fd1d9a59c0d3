# A shared PC whose clock was set back did not lock

**Found by.** An independent check by a model, on real processes.

**How it showed.** The page asked for a fast clock to be set right. After that the PC stayed open, idle, for as long as the step back.

**Cause.** Idleness was the wall clock less the time of the last key, which was now in the future, and so was never renewed either.

**Fix.** Idle time is summed from the clock's forward steps, which still counts a sleep.

**Test.** `SignInScreensTest.aWardPcLocksWhenIdleKeepsADraftSealedAndForgetsAtSignOut`, whose clock now goes back an hour first.

**Cost.** None.
