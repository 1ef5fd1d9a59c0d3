# A restart of the authority dropped a push that it was trying again

**Found by.** An independent check by a model, on real processes.

**How it showed.** The push service answered 503, and the authority was restarted. The holder of an open call was never woken, and nothing was logged.

**Cause.** The queue was in memory, while the call was stored as having woken her. By reading, a standby that took over also resumed its calls before it had its subscriptions, and so could wake nobody.

**Fix.** A device whose push has failed is a file in `owed/` until the push ends, and a standby copies those. Calls, armed wakings and owed pushes resume after the subscriptions.

The next check stopped the authority while a push was unanswered, and lost that. A clean stop now stores every push that is under way or waits.

**Test.** `PushQueueTest.aPushThatIsUnansweredAtAStopIsOwed`, and `WakingTest.aPushThatIsBeingTriedAgainOutlastsARestart`. The order at a takeover has no test.

**Cost.** A file for each failing push. One that has yet to fail is still lost in a crash.
