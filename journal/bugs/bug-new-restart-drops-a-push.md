# A restart of the authority dropped a push that it was trying again

**Found by.** An independent check by a model, on real processes.

**How it showed.** The push service answered 503, and the authority was restarted. The holder of an open call was never woken, and nothing was logged.

**Cause.** The queue was in memory, while the call was stored as having woken her. By reading, a standby that took over also resumed its calls before it had its subscriptions, and so could wake nobody.

**Fix.** A device that is owed a push is a file in `owed/` until the push ends, and a standby copies those. Calls, armed wakings and owed pushes resume after the subscriptions.

The next check stopped the authority while a push was unanswered, and lost that. Storing it at `close` did not help, since a signal ends the authority without that. Writing it before each push still lost one that waited for its turn, or past the rate. So it is made as soon as the push is asked for. It is empty, so that one sync serves a whole ward.

**Test.** `PushQueueTest.aPushThatIsUnansweredAtAStopIsOwed` and `aPushThatWaitsForItsTurnIsOwedBeforeAnyStop`, and `WakingTest.aPushThatIsBeingTriedAgainOutlastsARestart`. On real processes, a waking past the rate was lost at a stop before the last change, and not after it. The order at a takeover has no test.

**Cost.** An empty file for each push and a sync for each waking, which were not measured.
