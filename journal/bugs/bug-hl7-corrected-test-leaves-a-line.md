# A corrected test name left a line unmarked under the old one

**Found by** an independent check by a model. "Left hip: Fracture" stood after the right hip's correction, which sent only the view again.

**Cause.** Any correction whose lines had all been reported was taken to name its analyte as the test, and so to leave the rest of its panel alone.

**Fix.** That needs the test to have the code or the name of one of its lines. Otherwise the reports that had those lines are in doubt. The number's other tests are not.

**Cost.** An analyte that has another code and another name as a test puts the rest of its panel in doubt.

**Test.** `DoubtByDefaultTest.aCorrectedTestPutsTheLinesThatItLeavesInDoubtUnlessItNamesItsOwn`, in every order of arrival.
