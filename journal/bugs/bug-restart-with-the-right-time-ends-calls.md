# A restart that puts the authority's slow clock right ends every call

**Found by** an independent check by a model, on real processes, of [the fix for wrong clocks](bug-wrong-clock-ends-every-call.md).

**How it shows.** The authority's clock is set back 13 hours, and calls go on. It is restarted with the right time, and wakes nobody until a member's device is online.

**Cause.** It dates its notes again by the wrong clock, so the next process takes the calls for 13 hours old.

**Attempt.** Notes followed the clock only forward, and this case passed. But a clock that is set back may be right, and stay so. After a restart, calls then outlasted their shift (`CallAgeTest`), and a backup who was being called stopped being called (seed 26 of the random steps in `WhoIsCalledTest`). The attempt was undone.

**Open.** It [needs a new format](../what-needs-a-new-format.md#a-call-and-a-clock-that-moves-between-two-runs).

**Test.** `WhoIsCalledTest.callsOutlastARestartThatPutsASlowClockRight`, expected to fail.
