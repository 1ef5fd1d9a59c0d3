# A browser kept a subscription that could wake nobody

**Found by.** An independent check by a model, on real processes.

**How it showed.** After a 410 the page gave the same dead address each time. Under a new authority, "Wake me" always failed.

**Cause.** Only the authority hears that a service has ended a subscription, and it kept no record. The page never unsubscribed.

**Fix.** The authority keeps the ended one, and refuses it. The page then unsubscribes and makes another, as it does if the browser holds one for another key. It asks at each visit, at most once a minute.

**Test.** `WakingTest.aSubscriptionThatHasEndedIsNotTakenAgainEvenAfterARestart` and `SignInScreensTest.aSubscriptionThatCanWakeNobodyIsReplaced`.

**Cost.** The record is in the authority's folder. A standby that takes over learns it again from the next push, which is lost as it would have been anyway unless the page was opened in between.
