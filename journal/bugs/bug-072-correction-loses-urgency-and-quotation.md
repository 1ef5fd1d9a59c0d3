# A correction in the page could end a call, and lost its quotation

**Found by** a review of the page by a model.

**How it showed.** With Urgent switched off, a correction of an urgent message called nobody. A corrected reply lost its quotation. Someone who was
removed was said to have left.

**Cause.** The page built corrections itself, apart from the library's rule, and `departed` did not say how anyone went.

**Fix.** The page uses `Content.correcting`, so urgency and the quotation are kept, and the switch is disabled. A row lists the removed apart.

**Test.** `OrdersTest.aCorrectionOfAnUrgentReplyStaysUrgentAndKeepsItsQuotation`.

**Cost.** A correction of an urgent message is always urgent.
