# A repeat with a file was judged by its name and size

**Found by** an independent check by a model. A result of 6.9 under the id of one of 4.1 was called saved. The repeat of a photo got an error, although it was saved.

**Cause.** A file is encrypted afresh each time, so only sizes were compared: that on disk with that after its metadata was taken out.

**Fix.** The device notes the digest of each cleaned file that a program uploads, sealed under the file's own key. Files that it has no note of still go by name and size.

**Tests.** `RepeatsIT`, `GivenFilesTest`.
