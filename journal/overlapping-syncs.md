# A sync that does not wait for the last one

## Problem

With 10 ms syncs, delivery p50 rose by nearly 50 ms. A message needs two syncs in turn, at a follower and at a witness. On a busy shard each first waited for the one under way, which made about four.

## Decision

At level 4, once syncs take over 2 ms, each begins on a thread of its own. Quicker ones stay on the thread that writes, which saves waking another.

**A witness** writes each edition of all the nodes' words to one of eight files. The last synced one is never written over. Answers keep their order.

**A follower** tells JRaft that a batch is stored once it is written, and holds its answer to the leader until the sync has ended.

| Option for the log | |
|---|---|
| Start the sync as entries arrive, and have JRaft's thread wait for it | That thread takes all that has queued as one batch, and so waits for the newest |
| Overlap at the leader too | JRaft would count its unsynced copy, so the followers' answers would have to wait for it. One slow leader's disk would then slow every commit |
| **Followers only** | Chosen. Two of them commit without the leader. With one down, the leader's queue counts again |

Only the last was built. Two details were reasoned from how Linux writes, and not measured:

- A page that is being written is not written again until that ends. So a batch that overlaps another starts on a new page, which 0.6.0 would take for a torn end. Hence level 4.
- A failed write is reported once for each descriptor. So each overlapping sync has its own, opened before its write.

## Figures

400 devices, 200 messages a second, one shard, three nodes and three witnesses on one shared machine, with 20 ms between devices and nodes. A library added 10 ms to each sync of a server.
One run went through the five rows three times, 10 s each, with a throwaway switch. Delivery p50 in ms:

| | Round 1 | 2 | 3 | Added by slow syncs |
|---|---|---|---|---|
| Quick syncs | 38.4 | 36.6 | 36.8 | |
| 10 ms, no overlap | 85.6 | 89.7 | 82.5 | 46 to 53 |
| At the witnesses alone | 72.2 | 62.4 | 76.9 | 26 to 40 |
| At the followers alone | 73.5 | 71.2 | 74.2 | 35 to 37 |
| **At both** | 63.7 | 64.0 | 70.2 | 25 to 33 |

The machine was overloaded by other work, so only the order of the rows can be trusted. The library sleeps, which is a disk that does any number of syncs at once. No real slow disk was tried.
One that flushes a cache, or a file system that writes large folios whole, may gain less. Power was not cut: torn writes were only staged in files.

The aim is 18 ms. Two syncs in turn cost 20, so the rest needs [receipts in one round](receipts-in-one-round.md).
