# A correction missed the patient's own ward

**Found by** an independent check by a model. A result had gone to two wards, and was struck out in one.

**Cause.** One likely message was picked.

**Fix.** Every ward that has seen the order is brought up to date. [The design](../hl7-what-stands.md) has the rest.

**Test.** `AnyOrderOfArrivalTest`.
