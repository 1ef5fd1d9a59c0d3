# Urgent words waited for their file

**Found by** an independent check by a model: with a 20 MB file, nobody was called for over a minute, since a message is sent only once its file is saved.

**Fix.** Urgent words go ahead of a file over 1 MiB, which follows in a message of its own, under the same patient. Adding it as a correction would have called everyone twice.

**Test.** `UploadsTest.urgentWordsDoNotWaitForALargeFile`.
