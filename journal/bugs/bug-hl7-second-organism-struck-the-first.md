# One organism's sensitivity struck out another's

**Found by** an independent check by a model. "Meropenem S" replaced "Meropenem R", and neither named its organism.

**Cause.** OBR-26 was in neither the order's key nor its heading.

**Fix.** It is in both. Results of equal status in one message never replace each other. [The design](../hl7-what-stands.md) has the rest.

**Test.** `WhatAReportReplacesTest` and `Hl7MessageTest`.
