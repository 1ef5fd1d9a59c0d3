# A transcript left out what came before a restore

**Found by.** An independent check by a model, on real processes.

**How it showed.** A transcript by title, or from the page, lacked an allergy from before a restore, and did not say so. An extract for such dates said that there was no message.

**Cause.** Each was written from one part. The test joined the parts' transcripts itself, and so hid it.

**Fix.** A transcript holds every part that the device has, and names an earlier one that it lacks. An extract that finds nothing names the other parts.

**Test.** `VersionsModelTest`, which now reads one transcript. The extract's wording has no test.

**Cost.** None.
