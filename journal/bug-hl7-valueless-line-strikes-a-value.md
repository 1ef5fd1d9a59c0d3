# A line with no value struck out a critical potassium

**Found by** an independent check by a model. So did a comment under the potassium's code.

**Cause.** Every line of a corrected report counted as a new value.

**Fix.** An empty value, or prose after a measurement, only puts the earlier one in doubt. HL7's `""` still deletes.

**Test.** `WhatAReportReplacesTest.aLineThatGivesNoValueStrikesNoneOut`.
