# A resent result came after its correction

**Found by** an independent check by a model. After an outage the wrong 6.9 was posted last, urgent and unmarked.

**Cause.** Arrival decided, and the reports' own times were never read.

**Fix.** Their times decide. A late value is posted as out of date, and struck out. [The design](../hl7-what-stands.md) has the rest.

**Test.** `AnyOrderOfArrivalTest`.
