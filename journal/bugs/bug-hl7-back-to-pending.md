# A correction to "pending" replaced nothing

**Found by** a model that tried to break [the new design](../hl7-what-stands.md). The critical value stood.

**Cause.** A result's own status outranked its report's.

**Fix.** A corrected report may replace whatever came before it. A pending line [only puts a value in doubt](bug-hl7-pending-line-strikes-a-value.md).

**Test.** `WhatAReportReplacesTest`.
