# "Stop dose" came before "give dose" after a restore

**Found by** an independent check by a model, in its record of clients' requests.

**How it showed.** A program was offline over a restore that lost nothing. Its listener, its `follow`, or `pipe`'s follow of everything then gave the successor's messages before the old part's last.

**Cause.** Four readers each joined a ward's parts in their own way. Follows went on once they had all that was *shown*, which trails the head while a key is fetched. `pipe` took a successor for a first part until the old one had been verified. Listeners heard of each part as it arrived.

**Fix.** The device decides. `ConversationHistory.partAfter` is the one step from a part to the next, and `isFirstPart` says where a reader of everything begins. `PartOrder` holds a successor's news until the earlier parts have told theirs, or the relay has answered that it lacks them, which is told as a gap. `HeldNews` keeps the place across a restart.

Holding back what is *shown* would have been less code. But a newcomer is let into each old part only after the next has caught up, so that would deadlock, and it would keep a new order off the screen while an old shard is down.

**Cost.** A listener that lacks the end of an old part hears nothing of that ward while the old shard is out of reach.

**Test.** `OneReaderTest`, for returning devices, new devices and newcomers, over up to three restores. All 18 cases failed before.
