# The hard cases on one machine

## The problem

On virtual machines, 0.6.0 did three things that no run on one machine had shown. One stalled gateway made three leaders hand over, a slow leader kept its shard while requests waited 10 s,
and healing a site cost more than losing it. Each such run costs dozens of machines, and none can be repeated at will.

## What `bench` gained

| Need | Options | Chosen, and why |
|---|---|---|
| Hosts that take time | Quotas of a control group; stopping the process | Stopping, which needs no root. The worst two tenths of 63 machines lost 38% and 20% of their time, so two servers do. Pauses of 20 ms on average are a guess. The generator is never stopped |
| Slow syncs | A preloaded C library; `strace`; a Java agent | The agent, which the clock faults already had. The first needs a compiler, and the second stops the process at each call. It misses the syncs of RocksDB's background threads |
| A shard as busy as at full size | A quarter of the hospital; fewer members | `loaded-shards.json` and `cut-site.json` have no wards, so 10,000 messages a second cost a fifth of the deliveries |

## Results

These are **one run each** on an otherwise idle 32-core AMD EPYC virtual machine, with the generator's changes applied to `1bbeab34`, so on 0.6.0's servers. No run broke a promise or left a delivery unfinished.
[The manual](../docs/benchmarking.md#hard-cases) has the commands of the rows in bold. `cf81746a` is the first commit with the options.

### One gateway stalls for 2.5 s

| How | Messages a second | Changes of leader | Replays over 200 ms | |
|---|---|---|---|---|
| Frozen | 20,000 | 0 | Its own two, of 26,000 changes in 0.4 s | Worst second 225 ms |
| **Its links to one zone fall silent 1.5 s after the others** | 10,000 | 5: both shards and the meta group in one second | None | p99 of 929, 595 and 488 ms, then 216 three seconds later. Calm is 60 to 90 |
| The same, with nine gateways | 20,000 | 6: all three, and back 4 s later | 21, of 0.2 to 0.3 s | The generator was 7 s late before the fault, so only the counts stand |

We guessed that a freeze would do. But every store then gives the link up in the same tick, and a leader hands over only after it has been worse than a follower for a second.
On the large run the stores had lost the gateway up to 1.3 s apart, and `--cut-lag` does that. **Replays of several seconds were not reproduced.**

### A slow leader

| Who is stopped, and for what share of the time | Messages a second in its shard | |
|---|---|---|
| The leader, 45%, on two cores | 10,000 | Named and relieved in 2 s. Worst second 571 ms |
| The leader, 45% | 20,000 | The same in 1 s. Worst second 1,436 ms, and normal 3 s after the fault |
| **The leader and one follower, 50%** | 20,000 | The leader handed over to the other slow store, which **kept the shard for the remaining 19 s** beside a well one. A second's p99 rose from about 80 ms to 18 s, with the generator at most 42 ms late |

We guessed that a leader which loses under half of its time would escape notice. Alone among well stores it does not. A node is named only if it stands out from the next slowest, and on busy hosts there is always a second.

### A site is cut off for 20 s

The site holds the leader. Six witnesses share four cores, and the nine nodes share those in the first column.

| Cores | Seconds with p99 over 500 ms: the cut, the heal | The worst of each, ms | |
|---|---|---|---|
| 29 with the generator, and three witnesses on three | 4, 4 | 1,880 and 2,157 | The generator was up to 1.6 s late in both, so this says little |
| 10 | 5, 9 | 1,375 and 1,436 | It was 1 s late in one second after the heal |
| **9** | **10, 15** | **3,369 and 5,333** | The lead also moved 8 s after the heal. The generator was up to 1.9 s late in two seconds, and within 0.22 s in the rest |
| 8, with no rehearsal | Overloaded before the cut, and calm for its last 10 s; 19 | 11,502 after the heal | It was at most 0.21 s late |

The harm grows quickly as cores are taken away, so a faster or slower machine needs another number.

## What does not fit

Twelve nodes under `loaded-shards.json` take 11 cores. With `--noisy-hosts 1` beside that, the generator fell 5 s behind as the load rose, and had caught up only at 37 s. Use `--rate-factor 0.5 --shards 1`, or fewer nodes, for a shard at its full load.
