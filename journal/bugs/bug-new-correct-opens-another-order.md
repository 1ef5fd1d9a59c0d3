# After a restore, Correct opened another patient's order

**Found by** an independent check by a model.

**How it showed.** Pressing it on an order that had been corrected since the restore put another order in the box.

**Cause and fix.** The page looked up the standing version's index in the wrong part. It now follows that version's part. See [the page and the parts of a ward](bug-074-page-stays-on-old-part.md).

**Test.** `RestoredPageTest`.
