# One correction struck out two results with one code

**Found by** the property test of [pending words](bug-hl7-final-pending-strikes-a-value.md), at seed 6. A partial report had a final and a preliminary line of one code, and one corrected line struck out both.

**Cause.** A final line of a partial report takes its order's time, and a preliminary one does not. So they did not count as two that nothing tells apart.

**Fix.** In a partial report, the order's own time tells no lines apart. Applying that to every report let a line strike out more, as a comparison with the old code showed.

**Test.** That one, and `WhatAReportReplacesTest.norDoesItIfOneOfThemIsPreliminary`.
