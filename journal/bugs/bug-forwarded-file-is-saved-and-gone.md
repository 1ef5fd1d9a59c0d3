# A message was saved with a file that nobody could fetch

**Found by** an independent check by a model. A Java program had uploaded it to another conversation.

**Cause.** Chunks are kept by conversation, and the relay refused only those that it had discarded or erased.

**Fix.** It also refuses those that it never had there.

It cannot in a restore's successor, where a correction may rightly cite a file that only an earlier part has, or that the restore lost. There the device refuses a new file that every part lacks.
The first test of this was wrong: its sender had kept the chunks, and copied them over.

**Test.** `GivenFilesTest`, `WholeAudienceTest`.
