# The page dropped a correction back to the first dose

**Found by** an independent check by a model.

**How it showed.** Offline, 2 mg was corrected to 20 mg and back. The last was refused as no change.

**Cause and fix.** See [a correction with a slow file](bug-067-slow-file-reorders-corrections.md).

**Test.** `OrdersTest.goingBackToTheFirstDoseIsAChangeWhileAnotherIsOnItsWay`.
