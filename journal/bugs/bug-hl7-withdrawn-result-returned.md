# A withdrawn result returned to the wrong ward

**Found by** an independent check by a model. A misrouted result was withdrawn, and its order's next report copied it there again.

**Cause.** The earlier message was read as it was written.

**Fix.** A withdrawn message gives no words, and makes its conversation no ward of the order. [The design](../hl7-what-stands.md) has the rest.

**Test.** `Hl7IT`.
