# Two finals that differed in the order's notes stood unmarked

**Found by** an independent check by a model. "No growth" stood beside "MRSA grown".

**Cause.** The order's notes were compared only after a correction or cancellation.

**Fix.** They are compared for reports that have only notes, and for results that are no number. Notes that only grow raise no doubt.

**Test.** `DoubtByDefaultTest.twoFinalsAreInDoubtIfTheOrdersNotesDifferAndNotIfTheyGrow`, which failed first.
