# Where shards are led, and where direct chats go

## The problem

Three sites are 12, 22 and 30 ms apart. A message crosses between them up to four times: to the leader, to its nearest follower and back, and to the recipient's gateway.
The witness's word [overlaps the way back](witness-panels.md). Direct chats, two thirds of the messages, go to a shard picked by hash.

## Options

A model drew 200,000 deliveries from the links of `health-system.json`, and added only distance. It gives the same 89 ms as the estimate that set the target.

| Delivery p50 and p99, ms | Members anywhere | Nine conversations in ten within a region |
|---|---|---|
| Leaders everywhere, and all by hash | 50, 89 | 51, 91 |
| Groups near their founder, as before | 50, 89 | 38, 81 |
| Direct chats too | 49, 88 | 38, 74 |
| Every leader in the central site | 44, 77 | 45, 80 |
| **No leader in the remote site,** and groups near their founder | 45, 80 | 42, 80 |

**Direct chats stay where they are.** They are only 16% of the deliveries. Rival foundings must meet in one shard, so a chat that lived elsewhere would need a claim there first, and some way to finish or fence
the claim of a founder who dies between the two steps. That is a transaction across shards, and another round trip for each new chat, for 1 ms here or 7 there. A hash spreads their load evenly, but a crowded shard still gets its share.

With every leader in one site, losing it would stop every shard at once, and its stores would do most of the work.

So stores report their round trip to the nearest other zone, and the map marks a zone as *remote* if that is 6 ms above the best. The mark only breaks ties: with two shards for three stores, no node leads more than it did.
The price is that the loss of either near site takes half of the leaders, where it took a third. Nothing is judged while a store is out of reach.

## What it gave

`health-system.json`, shortened and without races, at `--scale 0.006 --light --sites 12,22,30` with nine stores and six shards, on 18 cores of a shared machine, once.
Delivery p50 and p99 fell from 62 and 133 ms at `81045b92` to 57 and 113. The later build has other changes too. With `--regional 0.9` a still later one gave 66 and 133, which is worse. We did not trace that.

`bench` preloads every conversation into a shard picked at random, so `--regional` does not show what founding near a founder gains.
