# A pending line hid a doubt

**Found by** a model that tried to break [the new design](../hl7-what-stands.md). A correction with a new time left the wrong value standing, unmarked.

**Cause.** It certainly replaced the pending line, long gone, and that was taken to settle what it meant.

**Fix.** Only replacing something that stands settles that.

**Test.** `WhatAReportReplacesTest`.
