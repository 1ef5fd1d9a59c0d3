# A culture's report took the doubt off out-of-date sensitivities

**Found by** an independent check by a model. After the listener's folder was put back, older sensitivities came and were put in doubt. The culture's final report then removed that mark.

**Cause.** [A fix](bug-hl7-sensitivities-outlive-their-organism.md) began to read a culture and its sensitivities together. A doubt from a forgotten post is not stored, and such posts were looked for only under the arriving report's numbers.

**Fix.** A marked report of another order keeps its doubt while a forgotten post under its own numbers conflicts with it, or cannot be read.

**Test.** `SensitivitiesTest.theirCulturesReportLeavesTheDoubtFromAForgottenPost`, which failed first.
