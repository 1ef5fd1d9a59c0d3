# A critical result was quiet in the new ward

**Found by** an independent check by a model. A moved patient's new ward first saw it in a message that was not urgent.

**Cause.** Only the arriving report decided the urgency.

**Fix.** A message is urgent if it gains a critical result. [The design](../hl7-what-stands.md) has the rest.

**Test.** `AnyOrderOfArrivalTest`.
