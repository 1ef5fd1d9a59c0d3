# A correction struck out nothing

**Found by** an independent check by a model. The wrong value stood if the numbers were in ORC, if OBR-3 came later, or if PID-3 gained a number.

**Cause.** There was one key, from the first of each.

**Fix.** A report is filed under each of its numbers. [The design](../hl7-what-stands.md) has the rest.

**Test.** `WhatAReportReplacesTest`.
