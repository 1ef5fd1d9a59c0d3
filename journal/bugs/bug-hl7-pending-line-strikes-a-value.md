# A pending line struck out a critical potassium

**Found by** an independent check by a model, on real processes. The report corrected the sodium, and listed the potassium with status `I` and no value.

**Cause.** [An earlier fix](bug-hl7-back-to-pending.md) let any line of a corrected report replace, and the exception for empty lines left out pending ones.

**Fix.** A pending line only puts a value in doubt, as the manual said of empty ones.

**Test.** `DoubtByDefaultTest.aPendingLineStrikesOutNoValue`, which failed first. `WhatAReportReplacesTest` wanted such a value struck out, and now wants both lines in doubt.
