# Sensitivities were headed with another culture's organism

**Found by.** An independent check by a model, on real processes.

**Cause.** The organism was looked for in all of the patient's orders in the message, and OBR-29 was not read.

**Fix.** It comes only from the order that OBR-29 names, or else one with the same number. Otherwise the heading gives the group and the parent's number.

**Cost.** Sensitivities with a number of their own, no OBR-29 and no name in OBR-26 give only the group.

**Test.** `OddReportsTest.sensitivitiesAreHeadedOnlyWithAnOrganismOfTheirOwnCulture`, which failed first.
