# A corrected side or time left the wrong report unmarked

**Found by** an independent check by a model. "XR left hip: Fracture" stood after its correction to the right hip.

**Cause.** Headings were compared only for two values with one code.

**Fix.** A correction whose heading no earlier report has puts the others of its number in doubt.

**Cost.** A test that is first reported as a correction puts the rest of its number in doubt. A new test name with only some old lines was [fixed later](bug-hl7-corrected-test-leaves-a-line.md).

**Test.** `DoubtByDefaultTest.aCorrectedHeadingPutsAllUnderTheOldOneInDoubt`, which failed first.
