# A resent result was accepted and never posted

**Found by** an independent check by a model. A report with a critical potassium was refused, its sodium was corrected, and it was sent again. It got AA, and the ward never saw the potassium.

**Cause.** Any later correction made a repeat do nothing, even if the first try had saved nothing.

**Fix.** Each result is judged by itself, and a ward is sent whatever it lacks. [The design](../hl7-what-stands.md) has the rest.

**Test.** `AnyOrderOfArrivalTest`.
