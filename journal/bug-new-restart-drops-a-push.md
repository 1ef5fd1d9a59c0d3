# A restart of the authority dropped a push that it was trying again

**Found by.** An independent check by a model, on real processes.

**How it showed.** The push service answered 503, and the authority was restarted. The holder of an open call was never woken, and nothing was logged.

**Cause.** The queue was in memory, while the call was stored as having woken her. By reading, a standby that took over also resumed its calls before it had its subscriptions, and so could wake nobody.

**Fix.** A device whose push has failed is a file in `owed/` until the push ends, and a standby copies those. Calls, armed wakings and owed pushes resume after the subscriptions.

The next check stopped the authority while a push was unanswered, and lost that. Storing it at `close` did not help, since a signal ends the authority without that. The file is now written before each push.

**Test.** `PushQueueTest.aPushThatIsUnansweredAtAStopIsOwed`, and `WakingTest.aPushThatIsBeingTriedAgainOutlastsARestart`. The order at a takeover has no test.

**Cost.** A synced file for each push, which was not measured. One that still waits for its turn is lost if the authority stops.
