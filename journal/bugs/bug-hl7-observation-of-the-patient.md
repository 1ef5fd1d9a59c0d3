# A weight refused a critical result

**Found by** an independent check by a model. An OBX between PID and PV1 got AE for the whole message.

**Cause.** Every OBX had to follow an OBR.

**Fix.** It is shown with the patient's first order. [The design](../hl7-what-stands.md) has the rest.

**Test.** `Hl7MessageTest`.
