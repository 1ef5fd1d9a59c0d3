# While an unrelated shard was down, no role could be called by name

**Found by** an independent check by a model. A send to the same conversation by its id was saved.

**Cause.** The commands waited for the whole device to catch up before they looked the role up, which needs no shard.

**Fix.** `teamcall` and `pipe` wait only for a connection. `send` waits briefly, in case the name is also a title.

**Left.** A user's first call to a role, from a process that has never caught up, still waits: their one conversation with it may lie in that shard.

**Test.** `CallsInAnOutageIT`.
