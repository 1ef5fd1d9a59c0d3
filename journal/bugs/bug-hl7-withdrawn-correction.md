# A withdrawn correction left no value

**Found by** a model that tried to break [the new design](../hl7-what-stands.md). The report that it had corrected was struck out on arrival, with nothing in its place.

**Cause.** A report counted although its words were gone.

**Fix.** What gave way to it stands, in doubt.

**Test.** `WhatAReportReplacesTest`.
