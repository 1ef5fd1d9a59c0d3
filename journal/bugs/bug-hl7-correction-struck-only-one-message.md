# A correction struck out only one message

**Found by** an independent check by a model. With a late preliminary report, or an order that came as several final ones, the wrong value stood.

**Cause.** One likely message was picked. The manual gave the second case as a limit.

**Fix.** Every message that shows a replaced result is corrected. [The design](../hl7-what-stands.md) has the rest.

**Test.** `AnyOrderOfArrivalTest`.
