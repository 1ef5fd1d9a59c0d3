# The last host of the authority dropped a new call

**Found by.** An independent check by a model, on real processes.

**How it showed.** Within 15 s of the loss of two hosts, an urgent message got one push, no repeat and no page.

**Cause.** [The fix for a cut-off host](bug-cut-off-host-calls-after-the-answer.md) sent the device on to a leader that had just died, and forgot its request.

**Fix.** The host keeps such requests. It takes them up once no node tells of a leader, or gives them to the next leader that it finds. It forgets one when a node tells of a leader 15 s after it.

**Cost.** If the device did reach a leader, and that dies within 15 s, someone who had answered there may be called again.

**Test.** `FailoverWakingTest.aCallThatWasSentOnIsTakenUpOnceNoNodeTellsOfALeader` and `aCallThatWasSentOnIsGivenToALeaderThatIsSoonBack`.
