# A corrected series fell into doubt at its next sample

**Found by** a model, from reading, and then in a test.

**Cause.** The other samples are cleared by having another number than the one that was struck out. Once it was struck out, its words were no longer read.

**Fix.** They are read from the version before the one that stands.

**Cost.** One more message is read for each that has been corrected. Only that version is kept, so the doubt returns if the message is corrected again.

**Test.** `DoubtByDefaultTest.aCorrectedSeriesGoesOnWithoutDoubt`, which failed first.
