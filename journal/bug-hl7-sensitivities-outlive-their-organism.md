# Sensitivities outlive their corrected organism

**Found by** an independent check by a model. The organism was corrected from E. coli to Klebsiella, and "Sensitivities of E. coli" stood unmarked. It is open.

**Cause.** They are another order, which the correction does not name.

**Why it is open.** This is from reading, and no fix was built. An order's link to its parent is one digest of code and group, which no stored result can be matched with. A child with a number of its own is not filed under its parent's, so the correction does not find it. Both need a change in what is stored.

**Test.** `known-issues/sensitivities-outlive-their-organism.py`.
