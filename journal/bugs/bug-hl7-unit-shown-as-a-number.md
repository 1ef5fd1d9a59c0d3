# A unit was shown as part of the number

**Found by** an independent check by a model. `130^mmol/L^L` gave "3 130", and `10^3/uL^L` gave "10".

**Cause.** The code was preferred, whatever its system.

**Fix.** A code is shown alone only if its system has symbols for codes. [The design](../hl7-what-stands.md) has the rest.

**Test.** `Hl7MessageTest`.
