# Two people got two chats after the cluster grew

**Found by** a model, on real processes. A phone was offline during `cluster grow`, and both wrote first. "Give dose" and "stop dose" were each saved at 1.

**Cause.** Rival foundings meet in one shard, chosen by the two logins and the number of shards. The two devices had different numbers. The simulation showed a second way: a device that had just reconnected knew the new number, and not yet the chat in the old shard.

**Fix.** A device founds a chat only after it has had every shard's list since the last growth, and the founding states that number. A leader that knows of more shards turns it away, and the device looks again. Older servers ignore the number, and older devices state none.

| Not chosen | Why |
|---|---|
| Meet in a shard that never changes | Every chat, or every claim to one, would depend on the first shard |
| Only choose the shard later, on the device | A founding that has left on a dead connection cannot be taken back without the relay's word |
| Have every device list all shards at a growth | All would do so at once. Now only one that starts a chat does |

**Test.** `OneChatTest`: 11 of its 18 cases failed first.

**Cost.** After a growth, a new chat waits for every shard, as it already did on a device that had just started. Calls on a role do not.

**Left.** An old shard's leader that has not yet heard of the growth still takes a founding. A case in `OneChatTest` shows it, and is expected to fail.
