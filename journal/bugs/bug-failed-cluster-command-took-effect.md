# A failed `cluster` command took effect, and was not logged

**Found by** an independent check by a model. Its leader stepped down with the change appended, and the command said that no node had carried it out.

**Cause.** Every error was taken to mean that nothing had happened.

**Fix.** An error now says whether the change was proposed. Then, or if no answer comes, the command ends with 4. A proposed one is logged as not confirmed. A node that crashes before it has told the authority still logs nothing.

A model that tried the fix found the same mistake after it: an accepted order ended with 1 if the nodes stalled while it was watched. That ends with 4 too, which only its script on real processes shows.

**Test.** `GrowAndRepairTest`.
