# A clock that was put right kept a device from sending after a restore

**Found by** an independent check by a model, on real processes.

**How it showed.** A device missed a lost entry while its clock was two hours fast. Once the clock was right, its sends in that ward waited, and expired.

**Cause.** It waits 15 s for a missing entry, from a stored time by its own clock. That time now lay two hours ahead.

**Fix.** A stored time that lies ahead is replaced by the present (`Intake`). The same time decides when any missing entry is called overdue.

**Test.** `SendingAfterRestoreTest.aFastClockThatIsPutRightMakesThatWaitNoLonger`, seen to fail first, with the device on and off.

**Cost.** The 15 s start again.
