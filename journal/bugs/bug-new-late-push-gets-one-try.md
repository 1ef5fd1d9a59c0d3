# A push that came late in an outage had one try

**Found by.** An independent check by a model, on real processes.

**How it showed.** The push service failed for 135 s. A call in its last 15 s was given up together with an earlier push to that phone, and the holder was never woken.

**Cause.** One count of failures served all pushes to a phone.

**Fix.** The count starts again whenever a push is asked for.

**Test.** `PushQueueTest.aPushThatIsAskedForLateInAnOutageHasAllItsOwnTries`, which failed first.

**Cost.** A phone whose service is down is tried more often while people keep asking. A new push still waits out the pause that has begun, which is 64 s at most unless the service asked for more.
