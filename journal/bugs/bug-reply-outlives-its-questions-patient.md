# A reply went under a patient whom its question no longer named

**Found by** an independent check by a model. A command's reply could also take the patient of a correction that its author had not read.

**Cause.** The patient was copied from whichever version stood on the device, and never checked again.

**Fix.** It comes from the version that was read, and the reply is refused if the question has since been given another, or withdrawn.

**Cost.** Such a reply shares no run with the sends before it.

**Test.** `VersionsTest.itIsRefusedIfThatWasChangedUnseen`.
