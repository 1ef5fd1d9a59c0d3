# A result for an ended role got AA

**Found by** an independent check by a model. Nobody could receive it, and nothing said so.

**Cause.** The audience was looked at only at the start.

**Fix.** It is looked at after each result is saved, and the answer is AE. That costs a round trip to the relay for each order. [The design](../hl7-what-stands.md) has the rest.

**Test.** `Hl7IT`.
