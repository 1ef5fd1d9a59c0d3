# A half-written notice was lost at a reload or a lock

**Found by** an independent check by a model, from reading.

**Cause.** Our fix for a stray Escape had kept the words in a variable of the page.

**Fix.** They are that channel's draft, like any other message's.

**Test.** `PagerScreensTest.aNoticeReachesEveryChannelAndItsSenderCountsTheAnswers`, which failed first.
