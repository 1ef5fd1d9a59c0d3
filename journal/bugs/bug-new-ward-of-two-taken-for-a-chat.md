# A device without the first key took a ward of two for a chat

**Found by.** An independent check by a model, on real processes.

**How it showed.** A restored ward of two had a title of 32 bytes. A newcomer's device that had no key dropped the keeper, under a policy that leaves chats out.

**Cause.** Such a title is as long as an earlier key, so the device goes by the part before. It had yet to fetch that part, and took its empty view for one with no title.

**Fix.** While the earlier part is missing the answer is unknown, and the device neither seats nor drops a keeper.
The test showed a second mistake, which needs no restore: a device that had any key but the first listed a ward of two as the chat with that colleague. It now goes by the length of the sealed title too.

**Test.** `TitleAfterRestoreTest.aNewcomerWithNoKeyDoesNotTakeAWardOfTwoForAChat`, seen to fail for each.

**Cost.** If the keeper has been replaced, that device's sends wait for the earlier part.
