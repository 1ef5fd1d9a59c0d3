# After a short stall, nodes wait for a dead witness

**Found by** an independent check by a model, on real processes, in [the fix for a link that outlived a rollback](bug-link-outlived-a-resumed-node.md#one-old-link-vouched-for-every-witness). Nothing is lost in either case.

| With one of three witnesses dead | What waits until it is back |
|---|---|
| The nodes stall for 3 s, and a shard is added later | That shard has no leader, so every node fails `/ready`. The other shards serve |
| The nodes stall for 3 s while a second witness restarts | All chat |

**Cause.** A node cannot tell a stall from having been resumed from a snapshot. It then needs its whole panel, or two of three that it knows to have run on. A new shard has no panel yet, so any one witness may hold its only receipt. A witness that restarted may have an old disk.

**Not fixed.** Excusing the dead witness in either case could reuse an index, which is worse, so the fix stays. The first case could end if a new shard gave no receipt before it had named its panel, and a node could tell such a shard from one of an earlier release. That was not tried.

**Tests.** `NoWitnessTest.aShardThatIsAddedBesideADeadWitness…` and `andAfterTheNodesStallWhileASecondRestarts`, both expected to fail.
