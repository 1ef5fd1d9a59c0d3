# A node that starts cold, and what an idle one costs

## After a power cut

Receipts resumed 11 to 13 s after all machines lost power, 3 to 4 s of it before they were started. To find the rest,
three local nodes, the witness and the authority were killed and started 3 to 4 s later, under four senders. Each row is
three cuts, at a load average near 46. Times are from the start of the processes.

| | Nodes listen | First leader | Each sender's first receipt |
|---|---|---|---|
| Before | 3.4 to 3.7 s | 4.0 to 4.5 s | 4.5 to 8.9 s |
| With start-up caches, and a waiting device that dials again within half a second | 2.2 to 2.6 s | 2.6 to 3.1 s | 2.9 to 3.6 s |

The first suspect was the rule that every replica must answer. That and the election take 0.7 s. The rest was Java starting, and
devices asleep for up to 4.5 s between rounds of dialling, however long a send had waited.

## Compiling

The nodes of one cluster were given different options and the same load (`failover.json --scale 0.1`, five nodes, one run), since
across runs this machine is too noisy to compare anything. These are CPU seconds of each node's compiler threads.

| Variant | While loading | First 30 s of load | Next 20 s | Listens after |
|---|---|---|---|---|
| No cache | 9.3 | 7.3 | 2.1 | 2.6 to 3.0 s |
| Java 25's cache, with classes only | 8.2 | 7.0 | 1.4 | |
| **With the profiles of a 12 s run under load** | 7.6 | 3.8 | 1.2 | 1.6 to 2.1 s |
| And lower thresholds for compiling | 9.4 | 4.4 | 2.4 | |

So the cache needs real load behind it, and `chainmail tune` takes a minute. That is too long for `up`, and it cannot ship in the archive, because a
cache suits one build of Java.

Training with a tenth of the usual thresholds marks more methods as hot. In a second run it cut compiling under load by a
quarter to a half, but the links thread then took 15% more CPU on both nodes that had it, perhaps because its profiles were immature. It was dropped.

A warm-up inside each node was not built. It would need devices, which the relay must not contain, and would hold up a restart or compete with it.

## The collector

| Variant | Collector's CPU in 20 s | Kept |
|---|---|---|
| Shenandoah, with a young cycle every 4 s | 1.45 and 1.59 s, of a node's 22 | |
| The same on one thread | 1.65 s | No |
| **A cycle every 15 s** | 0.47 s | Yes |
| G1, aiming at 20 ms, in a later run | The whole node took 2 to 5% less than with the row above | No: it paused for 40 ms under steady load, and up to 320 ms while loading, which would now depose a leader |

## Reports

Every node reported to every other three times a second: 2,900 messages a second on 30 nodes, and 27,000 on 90 (computed). Gateways now link only to
stores, and hear only of changes of role. In an idle cluster of 4 stores and 8 gateways, a gateway went from 51 to 32 ms of CPU a second, 8 of
which is the collector's share. The price is that a gateway must ask a store for the cluster's status.

## What was left

On a store whose eight shards took 500 messages a second each, links and log were a fifth of the CPU each: about 155 µs for each proposal
on each replica. The links thread was never over 0.28 of a core, so it was not split.

| Idea | Gain | Why not |
|---|---|---|
| Turns of 2 or 3 ms on a gateway's links thread | 7 and 13% of that thread, 1% of the node (measured) | Each adds to every message's delay |
| Direct I/O for the log | 0.2 cores in the whole hospital (estimated from the profile) | A second write path |
| Feeding the third replica every 20 ms | 0.3 cores (estimated) | Each commit would wait for one particular follower |

What remains is paid for each batch and each pair of shard and gateway, half of it in the kernel. Only fewer shards, fewer gateways or a slower pace reduce it.
