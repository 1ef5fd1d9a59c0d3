# Sensitivities that 0.5.0 posted outlive their organism

**Found by** an independent check by a model. The organism was corrected after the upgrade, and they stood unmarked.

**Cause.** Release 0.5.0 kept no link to a parent, and its notes are found only by the arriving order's own test.

**Open.** No fix was tried, for lack of time. It is in the known issues.

**Test.** `known-issues/old-sensitivities-outlive-their-organism.py`, which is expected to fail.
