# A correction dropped the order's warning

**Found by** an independent check by a model. A kept potassium lost the note that called it false.

**Cause.** Only lines of results were kept, and the note was in the heading.

**Fix.** A result is always shown under its own report's heading and notes. [The design](../hl7-what-stands.md) has the rest.

**Test.** `WhatAReportReplacesTest`.
