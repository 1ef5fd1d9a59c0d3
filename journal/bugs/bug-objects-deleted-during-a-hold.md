# A bucket's objects were deleted during a legal hold

**Found by** an independent check by a model. A hold that follows an order to erase stops devices from erasing their text, but the files' objects still went after `backup_keep_days`.

**Cause.** The leader deleted whatever had been released long enough, and never looked at the conversation again.

**Fix.** It passes over those of a conversation that is held, and goes on to the others. Each search resumes where the last ended, so held objects block none.

**Left.** The objects are only kept. No node serves them, and no command reads them back. Without a bucket, a file is gone as the order commits. A closed part is told of a hold and never of its lifting, so its objects stay until a later order.

**Test.** `HoldAfterErasureTest`, whose cases failed without the fix.
