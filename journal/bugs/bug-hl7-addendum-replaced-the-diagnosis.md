# An addendum replaced the diagnosis

**Found by** an independent check by a model. `HIST&ADT` took the place of `HIST&IMP`.

**Cause.** Subcomponents after the first were dropped.

**Fix.** A component is read whole. [The design](../hl7-what-stands.md) has the rest.

**Test.** `WhatAReportReplacesTest`.
