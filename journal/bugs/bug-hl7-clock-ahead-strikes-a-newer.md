# With its clock ahead, a laboratory struck out a newer correction of 0.5.0

**Found by** an independent check by a model. The first of two corrections came after the upgrade.

**Cause.** The report's time was compared with the time of posting, which is by another clock.

**Fix.** Another value replaces what 0.5.0 posted only if its status is higher too.

**Cost.** A second correction, or a second preliminary value, leaves the one from 0.5.0 in doubt.

**Left.** A final result that followed a correction can still be struck out by it (`older-correction-strikes-a-newer.py`). Doubting that too would leave nothing that 0.5.0 posted as final to be corrected.

**Test.** `OldPostingsTest.anOldResultGivesWayOnlyToAHigherStatusThatIsDatedAfterItWasPosted`, which failed first. One of its four cases wanted the old correction struck out, and now wants both in doubt.
