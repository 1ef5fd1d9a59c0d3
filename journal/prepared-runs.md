# What a follower must do for a message

## The problem

At the peak, applying took 3.9 of the stores' 11 cores. A follower decoded each entry, hashed it four times, decoded the conversation's state,
ran the rules and encoded the state again. That protected nothing: signatures are checked before the log, and the leader gives receipts on its own verdict.

## The design

A head stands for one state, so a verdict holds wherever the compare-and-swap succeeds. For plain messages in a small conversation, about 95% of all runs, the leader now logs
the packed entry and the state after it. Each replica compares heads and copies. The log grows by a quarter, and the database not at all.

The price is that a leader with corrupt memory could now store a wrong state on all three. Members would see that as a receipt which does not match their chain.

`ApplyBenchmark` with 200,000 conversations, all variants side by side on a loaded machine, one run. Times are µs of CPU for each message.

| | Judging | Leader's apply | Follower's | Flushing, on each | All three replicas | Garbage |
|---|---|---|---|---|---|---|
| Before | 5.8 | 16.1 | 22.2 | 2.9 | 75 | 42 KB |
| **Prepared runs, and [RocksDB's log](restarting.md)** | 7.9 | 14.2 | 13.0 | 3.7 | 59 | 24 KB |
| And a hashed memtable for records (`ce6f17ee`) | 9.5 | 9.2 | 11.4 | 6.4 | 61 | 24 KB |
| That, without RocksDB's log | 9.3 | 7.0 | 9.9 | 7.2 | 58 | 24 KB |

## Other changes

- **One lookup for each recipient.** Finding users by name, for the push and again for [their trail](reconnecting.md), was 17 µs a message on virtual machines. Most recipients are
  in a few wards, whose lists are now kept. The gain was not isolated.
- **A busy log writes over its dropped files.** One sync in sixteen grows a file, and in a loop of such syncs p50 was 0.8 ms and p99 7. Reuse starts with a shard's second
  snapshot, which the runs below hardly reached, so its gain is not measured.
- **The default heap may reach 6 GiB.** With a million conversations and 15,000 messages a second, the collector took 0.07 of a core on 2 GiB, and 0.09 to 0.11 on 4. Full size on a small heap was not run again.

## What a cluster showed

**A store costs a little more than it did, and halving it is missed.** Under `store-faults.json`, the busy threads of two stores took 1.40 and 1.85 cores at `ca5ed987`, against
1.27 and 1.71 at `4201a964`, in one run each. The applying thread is unchanged: what followers saved went on RocksDB's log, and on the trails that make reconnecting cheap, which
arrived at the same time. The sequencer, which now packs entries, took 0.05 to 0.07 more, and the collector 0.05.

| A store's threads | Cores | Mostly |
|---|---|---|
| Applying and pushing | 0.48 | The memtable, RocksDB's log, recipients |
| Links | 0.26 | System calls for each batch |
| Sequencing | 0.18 | Decoding and judging, once |
| Flushing | 0.16 | |
| The log | 0.15 | A sync for each batch |
| Collector and compiler | 0.15 | |

## Tried without gain

| Idea | Result |
|---|---|
| Memtables of 32 and 16 MiB | 70 and 68 µs against 69: flushing takes what inserting saves |
| Prefetching a batch's records (`0c69c787`) | Within 0.4 µs either way, switching inside one process |
| Huge pages for RocksDB's memory; hints for the skip list | Within noise |
| Limiting the rate of flushes | The log's syncs had the same p99 with it, without it, and without RocksDB's log, on four machines each |

## A wrong guess

**"Copying will cut applying by two thirds."** It cut a follower's by two fifths. The write of each conversation's record under a random key remains, and waits for memory whichever structure takes it.
