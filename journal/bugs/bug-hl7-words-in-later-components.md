# A meningococcus read "no value"

**Found by** an independent check by a model. A coded field with words only in its fifth or ninth component lost them. So did names, units and flags.

**Cause.** Only the first two components were read.

**Fix.** `Coded` reads all, and shows the whole field if it finds none. [The design](../hl7-what-stands.md) has the rest.

**Test.** `Hl7MessageTest`.
