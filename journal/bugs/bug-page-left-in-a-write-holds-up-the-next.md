# In WebKit, a page that was left during a write kept the next from starting

**Found by** `WebKitTest`, which failed once on a very busy machine.

**How it showed.** At a shared PC, a message was sent and the page was left at once. The next page said "Waiting for Chainmail to start" until the test gave up, a minute later.

**Cause.** The tab copies each sealed stay to IndexedDB. A transaction commits by itself only once the page has taken its result, and a page in WebKit's back/forward cache takes none. The next page reads that copy before it starts a worker, so it waited behind the write. A slow disk or processor widens the gap.

**Fix.** Every transaction is committed as soon as its one request is made.

**Wrong guess.** The [warning about a stopped tab](bug-stopped-tab-leaves-the-others-silent.md), which was new. The words were true: no worker ran.

**Test.** `WebKitTest.aPageThatIsLeftInTheMiddleOfAWriteDoesNotHoldUpTheNext` holds the write back until the page is left. Without the fix it fails with the same words. The first failure left no trace of its own, so that it had this cause is inferred.

**Not tried.** Leaving while a browser first creates the database, which a page cannot commit early.
