# "Read by" lost a reader who was removed, and then stopped changing

**Found by** a review of the page by a model.

**Cause.** `SealedMarks` dropped the mark of anyone who was no longer a member. The page stopped asking once it had as many readers as there were members, whoever they were.

**Fix.** A former member's mark counts, and the page asks until every present member has read.

**Test.** `OrdersTest.readByNamesSomeoneWhoWasRemovedAndGoesOnToNameOthers`.

**Cost.** None.
