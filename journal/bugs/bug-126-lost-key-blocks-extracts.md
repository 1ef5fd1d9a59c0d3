# One lost key blocked every extract

**Found by** an independent check by a model. The key had been lost with a phone, and no message was under it.

**Cause.** `Extraction` refused while any epoch was unopened.

**Fix.** It goes by the messages. A locked one within the dates is included undisclosed, counted, and makes the command exit with 4. One after the dates still refuses, since it may be a correction. So does a device that can read nothing.

**Test.** `IncompleteRecordsTest.aLostKeyUnderWhichNothingWasWrittenBlocksNoExtract`.

**Cost.** None.
