# "Pending" with status P struck out a final value

**Found by** an independent check by a model. A potassium of 6.9 went when the sodium was corrected.

**Cause.** Any line of a corrected report could replace, unless its status was I.

**Fix.** A preliminary line only puts a final value in doubt. So do preliminary words after a number.

**Left.** "Pending" with status F or C was [fixed later](bug-hl7-final-pending-strikes-a-value.md).

**Test.** `DoubtByDefaultTest.aPreliminaryLineStrikesOutNoFinalValueAndItsWordsNoNumber`, which failed first.
