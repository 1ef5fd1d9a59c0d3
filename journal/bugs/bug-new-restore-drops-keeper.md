# A restore put the keeper out of a held chat

**Found by.** An independent check by a model, on real processes.

**How it showed.** Under a policy that covers only wards, the keeper stays in a held chat, and in a group that has shrunk to two. After a restore it was in neither, with no notice, and the hold could never be lifted.

**Cause.** `Coverage` looked only at the successor, which starts with two members and no policy.

**Fix.** It looks at every part (`ConversationPast`). A device that has yet to fetch an earlier part takes no keeper out.

**Test.** `KeeperAfterRestoreTest`. Its two cases of this failed first.

**Cost.** Where a keeper founded the successor of a chat, a new device's send waits for the earlier part.
