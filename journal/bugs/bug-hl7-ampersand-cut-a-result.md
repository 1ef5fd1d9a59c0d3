# An ampersand cut a result and a route

**Found by** an independent check by a model. One of two organisms vanished, and a result for A&E went to ward A.

**Cause.** Subcomponents after the first were dropped.

**Fix.** A component is read whole. [The design](../hl7-what-stands.md) has the rest.

**Test.** `Hl7MessageTest`.
