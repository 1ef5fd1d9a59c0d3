# A shorter text left the old impression standing

**Found by** a model that tried to break [the new design](../hl7-what-stands.md). OBX-4 numbered the lines.

**Cause.** Lines with other numbers counted as other results.

**Fix.** Those that are left are in doubt.

**Test.** `WhatAReportReplacesTest`.
