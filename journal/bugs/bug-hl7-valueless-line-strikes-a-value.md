# A line with no value struck out a critical potassium

**Found by** an independent check by a model. So did a comment under the potassium's code.

**Cause.** Every line of a corrected report counted as a new value.

**Fix.** An empty value, or prose after a measurement, only puts the earlier one in doubt. HL7's `""` still deletes.

**Test.** `WhatAReportReplacesTest.aLineThatGivesNoValueStrikesNoneOut`.

**What these fixes broke,** by a second check. A text with a blank line was never replaced, nor was "Pending" by prose. Seconds alone made another sample, and a specimen lost its grade.
It also showed one specimen's result striking out another's, and an empty value written `^`. All six are mended, with tests there.
