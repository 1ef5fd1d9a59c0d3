# A correction of a message from before a restore was falsely crossed

**Found by** a review of the page by a model.

**How it showed.** It had a crossing mark, and its author was left in the old part.

**Cause and fix.** It was written in the old part, and moved on having seen nothing of the successor. It is now written in the newest part. See [the page and the parts of a ward](bug-074-page-stays-on-old-part.md).

**Test.** `RestoredPageTest`.
