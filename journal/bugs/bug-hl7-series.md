# A correction struck out a whole series

**Found by** a model that tried to break [the new design](../hl7-what-stands.md). It gave no time, and so fitted three samples.

**Cause.** Agreement is not transitive, and only equal results counted as rivals.

**Fix.** A result that fits several things replaces only one that it names exactly.

**Test.** `WhatAReportReplacesTest`.
