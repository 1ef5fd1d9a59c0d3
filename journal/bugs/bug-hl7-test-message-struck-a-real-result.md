# A test message struck out a real result

**Found by** an independent check by a model. It had `T` in MSH-11, and a real order number.

**Cause.** That mark was not in the key.

**Fix.** It is part of `Order`. [The design](../hl7-what-stands.md) has the rest.

**Test.** `WhatAReportReplacesTest`.
