# A cancelled dose was quoted as good

**Found by** an independent check by a model.

**How it showed.** The list and search showed it with no mark.

**Cause and fix.** See [stale hits and quotations](bug-069-stale-hits-and-quotations.md). Nothing yet calls back someone who has already read it.

**Test.** `OrdersTest.aCancelledDoseIsMarkedInTheListAndInSearch`.
