# A browser test failed as its tab closed

**Found by** a full run of the suite, at a load of about 160.

**How it showed.** `QuotingTest.aRowThatCannotBeDrawnSaysSoAndCanStillBeAcknowledged` passed its assertions, and then failed with `TargetClosedError`.

**Cause.** The test's. It alters the page's requests with a handler that fetches, and the stack shows that handler running inside the closing of the browser's context.

**Fix.** The test removes its handler when it is done, as does `SpareKeyScreensTest`, which has one of the same kind. The race was not forced, before or after.
