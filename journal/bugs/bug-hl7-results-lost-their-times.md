# Results lost their own times and their specimen

**Found by** an independent check by a model. A glucose of noon was shown under "taken 06:00", and nothing said that a sample was CSF.

**Cause.** OBX-14, OBR-15 and SPM were not read.

**Fix.** They are shown. [The design](../hl7-what-stands.md) has the rest.

**Test.** `Hl7MessageTest`.
