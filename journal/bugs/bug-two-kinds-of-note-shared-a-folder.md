# A restart of the authority forgot which subscriptions had ended

**Found by** the full suite, before the change that caused it was released.

**Cause.** Our new record of ended calls took the name `ended`, which ended subscriptions already had. At each start it dropped their notes as damaged, so a dead subscription could be taken again.

**Fix.** It is `ended-calls`. No other name is used twice.

**Test.** `WakingTest.aSubscriptionThatHasEndedIsNotTakenAgainEvenAfterARestart`, which failed.
