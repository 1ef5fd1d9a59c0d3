# A result of 0.5.0 was only doubted by what plainly followed it

**Found by** an independent check by a model. A corrected 6.9 was withdrawn as 6.9, and a preliminary "no value" was followed by a preliminary value. Both old lines stayed, in doubt.

**Cause.** [The rule that asks for a higher status](bug-hl7-clock-ahead-strikes-a-newer.md) was wider than its reason.

**Fix.** It leaves out these two cases.

**Cost.** A withdrawal that does not repeat the value with its unit, range and flags still only raises a doubt about a correction of 0.5.0.

**Test.** `OldPostingsTest.anOldCorrectionIsWithdrawnByItsValue` and `anOldPreliminaryLineWithNoValueGivesWayToAValue`, which failed first.
