# A copy of a corrected value stood unmarked

**Found by.** An independent check by a model, on real processes.

**How it showed.** A partial report gave potassium 6.4 with no time, the final one gave it with a time, and a correction changed it to 4.1. The first 6.4 stood under the correction, critical and with no doubt.

**Cause.** A result that had replaced one was taken to mean no other. The two copies did not agree for certain, so both stood, and replacing one cleared the other. [An earlier fix](bug-hl7-strikes-what-it-does-not-name.md) brought this to ordinary reports, but a time or group that changed had always led to it. A contradiction missed such a copy too.

**Fix.** Replacing one result clears another only if the laboratory has shown that they are two: side by side in a message, or as final results with different times and numbers. A contradiction puts a copy in doubt.

**What failed.** Side by side alone was too strict. It left a doubt on a series that came one sample at a time, which `WhatAReportReplacesTest` caught. My first exception for that also cleared corrected results, which the new property test caught.

**Cost.** If a series comes one sample at a time, a correction puts in doubt another sample that had the same number, was itself corrected, or whose value is no number.

**Test.** `AnyOrderOfArrivalTest.noOldValueStandsUnmarkedHoweverEachReportDescribesIt`, in which one measurement's time, group and site come and go, and `OddReportsTest.aContradictionPutsEveryCopyOfTheValueInDoubt`. Both failed first.
