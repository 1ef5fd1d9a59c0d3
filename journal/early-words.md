# Lodging entries while they are replicated

## Problem

[The design](receipts-in-one-round.md) for one round of syncs existed only as rules and a model. This is how the servers got it, and what it gained.

## What was built

| Part | Where |
|---|---|
| A keeper applies `Kept` to each fence and swap, and answers once that is synced | `Keeper`, `KeptShards`, `KeeperJournal` |
| A node signs each word, sends only the commands that a keeper lacks, and waits for no answer before the next | `ShardSwaps`, `Errands` |
| A leader fences, adopts and opens its term, and then lodges each entry as JRaft sends it | `Lodging`, `TermWords`, `UncommittedTail` |
| The checksum over the log, which snapshots carry | `LogMarks` |

`Seconding` went. Below level 4 a receipt between sites therefore takes two crossings again, until the level rises.

## Where it departs from the plan

| Plan | Built | Why |
|---|---|---|
| Late words first, and early ones where they gain | Always early | One path, which every test runs. The cost is below |
| Words in the editions of `JointWords` | A journal of two halves | An edition holds every shard's tail, so each entry would be written once for each sync that it outlasts: five to ten times on a slow disk (computed) |
| A checksum from the log's start | From its first opening, which has a nonce. Empty entries and configurations are left out | Snapshots of 0.6.0 have none, and JRaft shows a machine no configuration's index |
| Every restart of a majority writes back under a ballot of its own | With nobody silent it writes nothing. It stores where the tail that it heard of ends, and probes and votes pass that on. A leader that has not heard so far fences all the keepers | Three replicas that settle at once would depose each other. The model has this rule, and reuses an index if votes do not carry it |
| The nodes' own words give `Closing` each term's last commit | Each word names the last commit of each former leader | A node's own word now comes up to 0.1 s late, and a leader that dies never sends its last. A closed shard would have cut saved messages |
| An opening holds several commands | One, joined end to end | Two encoded `Command`s so joined are one, so no machine or backup changed |

A tail stops before a change of panel, and at 1 MiB or 256 entries. What follows is lodged once it fits or is committed.
Up to four commits in each 0.1 s are lodged at once, and the rest with the next word or at the end of that time. So disks that go back by one message close a quiet shard as before. On a busy one the message may be adopted instead.
At first only a shard that had been idle for 0.1 s lodged at once. A test that rolls back the second of two messages then once waited in vain for the shard to close, presumably since that message was adopted.

With real processes, the followers were frozen, two messages sent, all servers killed, and the leader given a disk from before. The next leader adopted both, and their senders got receipts for them, once. That depends on timing, so the suite has it only with stand-in keepers (`EarlyWordsTest`).

**A wrong guess:** that only a restart has to pass a tail on. A resumed replica that has heard of one sees nothing wrong with its log, and so vouches for a restarted one that has not. So votes and probes also carry what a replica has merely been told. That was found by reasoning, and has no test.

## Figures

Three nodes and three witnesses on an idle 32-core machine, in turn with 0.6.0, three times. The host took much of the processor in the first round. The new side is `2ea20ff9`, with other changes since 0.6.0. Both logged a line for each lodgement.
The light load is 400 devices and 200 messages a second, with 20 ms between devices and nodes, measured for 8 s. Its runs of one round ran side by side.

| p50 in ms, saved / delivered | Round 1 | 2 | 3 |
|---|---|---|---|
| 0.6.0 | 29.4 / 30.9 | 28.5 / 30.1 | 28.2 / 29.7 |
| Early words | 43.8 / 50.9 | 29.0 / 30.3 | 29.3 / 30.4 |
| With 10 ms added to each sync | 48.7 / 60.5 | 41.2 / 44.9 | 41.5 / 44.5 |
| Three sites 20 ms apart, 0.6.0 | 70.9 / 79.5 | 69.6 / 76.4 | 69.3 / 75.1 |
| The same with early words | 70.5 / 84.4 | 68.8 / 76.9 | 67.3 / 71.6 |

**Slow syncs now add 14 to 15 ms** to a delivery in the two calm rounds, where the aim was 18 and [overlapping alone](overlapping-syncs.md) gave 25 to 33. Of that, 11 is the sync, 3 is a slower pace of proposals, and 1 to 2 is the witnesses being later than the followers. The slow disk is a library that sleeps.
**Between sites** replication took 23 to 26 ms, and the witnesses 0.3 to 0.7 more, which is one crossing and back. `Seconding` had already reached that with quick disks. With quick disks in one site nothing is gained that these runs can show.

**The cost,** at 4,000 messages a second with 15,000 devices. One witness is killed halfway through 18 s.

| | 0.6.0 | Early words |
|---|---|---|
| Relay cores before the kill | 4.31, 3.49, 3.40 | 4.13, 3.83, 3.98 |
| Witness cores | 1.83, 1.54, 1.52 | 1.58, 1.57, 1.64 |
| Saved p99, ms | 139, 71, 85 | 71, 62, 68 |

Early and late words were not timed against each other in one build, so the relay's extra 10 to 17% is an upper bound that includes tracing and other changes. In a profile of a quarter of the hospital, the thread that lodges was 15% of the leader, where it had been 14%.
A quarter of that thread is sending held output, 4% signing and 3% hashing. Another 5% or more asked again and again whether some links were a quorum, which `Quorum` has since removed, untimed.
Bytes were not measured. Each witness of the quorum gets each entry once, as a follower does, and writes it twice and syncs it once.

## Not done: a crowd of devices

[A later entry](lodging-beside-a-crowd.md) takes this up.

The aim is that a lodgement's p99 at most doubles while a lost witness's devices dial the others. **It has not been shown.** In the runs above a typical message waited 1.0 to 1.4 ms for the witnesses after its commit, but the script that was to split the p99 by second failed.
Two more tries ran on an overloaded machine and did not finish. They prove little: while devices connected, the lodgements' thread waited for a processor three to nine times as long as it ran, and G1 paused for up to 75 ms.

By reading, a lodgement shares no thread and no store with devices. It shares the processors, G1's pauses and the disk. While all three of a panel are up, a node asks the third within 5 ms of a pause. With one lost it cannot.
If the processors are the cause, the handshake threads should run at a lower priority. If the pauses are, the keeper needs its own process.
