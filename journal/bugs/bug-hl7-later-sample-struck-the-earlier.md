# A later sample struck out an earlier one

**Found by** an independent check by a model. Under a standing order, the glucose of 09:00 replaced the critical one of 06:00.

**Cause.** Neither ORC-3 nor the time of the sample was in the key.

**Fix.** `Order` compares both. [The design](../hl7-what-stands.md) has the rest.

**Test.** `WhatAReportReplacesTest`.
