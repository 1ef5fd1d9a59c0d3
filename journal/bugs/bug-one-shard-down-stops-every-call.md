# While an unrelated shard was down, no role could be called by name

**Found by** an independent check by a model. A send to the same conversation by its id was saved.

**Cause.** The commands waited for the whole device to catch up before they looked the role up, which needs no shard.

**Fix.** `teamcall` and `pipe` wait only for a connection. `send` waits briefly, in case the name is also a title.

**Test.** `CallsInAnOutageIT`.

## A first call

A device that had never caught up still waited, since its user's one conversation with the role might lie in that shard. It now waits only for the shards that list their conversations within 5 s, and founds in one of those.
An urgent `send` no longer waits to see whether a role's name is also a title there.

**Wrong guess.** That it was enough not to wait. The founding then went to the very shard that was down.

**Cost.** A user can end up with two conversations with a role. Both call it.

**Test.** `WhoIsCalledTest.aFirstCallToARoleDoesNotWaitForAShardThatIsDown`, which failed first.
