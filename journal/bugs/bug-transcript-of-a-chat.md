# The transcript of a chat had no title

**Found by** an independent check by a model. Its first line was empty, and "I have reached them" read as the sender's own acknowledgement.

**Cause and fix.** The transcript knew neither case. It now names the colleague, and says what that remark means.

**Test.** `RecordsAfterRestoreTest`, for the title.
