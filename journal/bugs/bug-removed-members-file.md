# A removed member's file got "NOT_FOUND"

**Found by** an independent check by a model. The relay tells an outsider that a conversation does not exist, and the device passed that word on.
For an upload it now says that the user is not a member. `BucketFilesTest` shows it.
