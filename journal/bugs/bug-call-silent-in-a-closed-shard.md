# An urgent call went silent while its shard was closed

**Found by.** An independent check by a model, of 0.4.0.

**How it showed.** Between a restore and `cluster resume`, the holder lost the banner, the backup was not called, and the caller was not told to phone.

**Cause.** The page hid calls that could not be acknowledged. And a backup counted as called only once a remark that says so was on the chain.

**Fix.** The page keeps both banners, and tells each side to phone. The backup's device had queued that remark all along, and now counts it while it is unsent. That needs no new state, and covers whatever else holds a send up. Other devices do not count theirs, since they cannot know that the backup has the call.

**Rejected.** Calling the backup by the clock alone while a shard is closed. The call would lapse between the resume and the remark.

**Cost.** A holder cannot acknowledge in a closed shard, so the backup may be called needlessly.

**Test.** `CallsTest`, `RestoredPageTest`.
