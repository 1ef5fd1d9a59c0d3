# A hold was lifted by a title that had gone

**Found by.** An independent check by a model, on real processes.

**How it showed.** `records release "Bed 4"` in an outage lifted the hold of a conversation that had been renamed.

**Cause.** Only commands that were listed as writing carried the title for a later check, and `records` was not one.

**Fix.** Whatever is found by a title that could not be checked carries that title.

**Test.** `PartialKnowledgeIT.aHoldIsNotLiftedByATitleThatHasGone`.

**Cost.** None.
