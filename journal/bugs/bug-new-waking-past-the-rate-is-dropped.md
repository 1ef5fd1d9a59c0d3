# A call that came after 60 others in a minute woke nobody

**Found by.** An independent check by a model, on real processes.

**How it showed.** A program sent 64 urgent results and then a call to a role, and ended with status 0. Neither the holder nor the backup was woken.

**Cause.** Past the rate the authority refused the whole request, and left the waiting to the sender's device, which had ended.

**Fix.** The waiting is at the authority. `WakingPace` merges a frequent asker's wakings for 5 s, and refuses none. Calls on roles and armed wakings are taken at once, within their limits of 100 each.

**Test.** `WakingTest.aWakingAndACallThatComePastTheRateStillGo`. A second reader found that looser than the assertion that it replaced, that the 61st request is refused, so `WakingPaceTest` now asserts the rate.

**Cost.** Wakings that wait are in memory, as the queue of pushes is. The number of requests that open calls is no longer limited by the minute.
