# A phone stayed silent long after its push service had recovered

**Found by.** An independent check by a model, on real processes.

**How it showed.** After three minutes of 503s, a new urgent message got no try in 75 s.

**Cause.** A repeat during the last try kept the phone's count of tries, so the wait doubled without limit. No new message cut a wait short.

**Fix.** The count starts again whenever a push ends. A new message ends the wait within 2 s, except for a rest that the service itself asked for.

**Test.** `PushQueueTest.aRepeatDuringTheLastTryHasTriesOfItsOwn` and `aNewMessageEndsTheWaitAfterAFailure`.
