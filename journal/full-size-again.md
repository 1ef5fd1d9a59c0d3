# Full size again

These are the early runs of `shift-change.json` at scale 1 for 0.3.0, and [later ones](a-shard-for-every-store.md) followed. The first found a fault that no smaller run had shown.
**None is clean:** `bench` named starved machines in each, so their tails say little about the relay.

## Method

Each run had a fresh, cold cluster, with `--history-cap 20000 --no-rehearsal`, and was laid out by `lab/spread`.

| Job | Virtual machines | Java options |
|---|---|---|
| Stores, with 3 shards | 9 of 4 cores | `-Xms6g -Xmx6g -XX:+AlwaysPreTouch` |
| Gateways | 16 of 4 cores | `-Xms3g -XX:+AlwaysPreTouch` |
| Witnesses | 9 of 3 cores | |
| Generators | 24 of 8 cores. After run 2, two were replaced and one was dropped | |

We started 65 machines and loaded all their cores for 8 s. One lost 30% of its time, and the rest under 1%. That one and the six slowest were left out.
The machines differed in speed by a factor of 1.7, and their network is a user-space tunnel that runs on their own cores and is not counted.

## The runs

Run 1 is of `6a130b29`. Run 2 is the same jar with `SlowNodes.LEAST_DELAY_MILLIS` raised so far that no node is named. The later ones are of `482f12dc`.
Times are in ms, and *never* means that too many were unfinished 30 s after the last send.

| | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| Delivery p50 | 7,537 | 85 | 94 | 87 |
| Delivery p99 | never | 633 | 1,312 | 1,067 |
| Delivery p99.9 | never | 3,588 | 4,383 | 2,816 |
| Saved, p50 / p99 | 4,102 / never | 80 / 522 | 86 / 1,039 | 81 / 921 |
| Everyone, p50 / p99 | 13,550 / never | 91 / 1,818 | 103 / 2,124 | 97 / 1,478 |
| 300 racers all saved, median / worst | never | 839 / 6,267 | 545 / 9,323 | 411 / 770 |
| A join, median / worst | 3,371 / 46,334 | 1,093 / 2,642 | 1,202 / 1,623 | 1,009 / 3,330 |
| Saves a second | 30,831 | 40,010 | 39,977 | 40,017 |
| Relay cores | 32.3 | 23.4 | 25.3 | 24.5 |
| Gateways + stores, over part of the peak | | 16.9 + 6.5 | 18.4 + 6.6 | 18.2 + 6.6 |
| Witness cores | 5.6 | 5.7 | 5.6 | 4.9 |
| Generator lateness, p99 / p99.9 | 96,469 / 133,956 | 33 / 2,695 | 46 / 3,895 | 27 / 2,492 |
| Machines named as starved | 30 | 13 | 20 | 15 |
| Most stolen from a gateway, and from a generator | 11%, 7% | 4%, 16% | 6%, 7% | 5%, 5% |
| Round trips to the gateways, p50 | 4 to 13 | 4 to 8 | 4 to 14 | 4 to 11 |
| The same, p99 | 73 to 1,220 | 24 to 100 | 19 to 200 | 23 to 112 |
| Frame to commit in the nodes, p50 / p99 at most | 250 / never | 50 / 500 | 50 / 500 | 50 / 500 |
| Times that a gateway sent its devices away | 30 | 0 | 2 | 2 |
| Longest stall of a shard | never ended | 166 | 3,094 | 5,168 |
| Violations | 0 | 0 | 0 | 0 |

0.2.0 had a p99 of 135 to 544 on 26 to 31 cores, on other machines, with 20 gateways and 6 shards. So these runs do not show whether latency has become better or worse.

## Moving devices brought the relay down

In run 1, 7 s into the peak, one gateway was [named as slow](slow-nodes.md) and told all of its 9,400 devices to move within 2 s. The gateways were 56 to 76% busy until then. The handshakes
made others slow, and those were named in their turn. At most a third could have a name at once, but a name lasted only 10 s, so that bounded nothing. All 16 gateways were
named, devices were told to move 387,000 times, and 744,000 sends were still unsaved at the end.

Run 2 isolated the cause: on the same machines, with no node named, the relay kept up.

`482f12dc` names only a node that is far slower than the second slowest, and waits ever longer before it names another. That happened twice in run 3 and twice in run 4, and did not spread.
Each time, p99 was 2 to 5 s for the next 6 to 9 s. Such spells also came with no move, as in run 2, so the moves' share is not known. Only runs with moves had a shard stall for seconds.

A gateway still moves all its devices in 2 s, although all four had recovered within 6 s. Moving a few hundred a second, and stopping on recovery, has not been tried.

## Where the cores and the time go

These are run 3's.

| Cores | Threads |
|---|---|
| 14.9 | Gateways: the loops that serve devices |
| 3.5 | Gateways: links to stores (1.7), handshakes, the collector and the compiler |
| 4.6 | The three stores that lead |
| 2.0 | The six that follow |
| 4.2 | Three witnesses |
| 1.6 | The other six |

No relay thread took more than 0.46 of a core. Witnesses own conversations by shard, so with 3 shards only three of the nine own any. **The busiest owner's thread took
0.77 to 0.85 of a core,** which makes it the server thread that is nearest to a limit.

In runs 2 and 3 a message waited for the sequencer at most 5 ms at the median and 25 at p99, and for a gateway's loop at most 0.3 and 15. Pauses of the collector were at most 2 ms at p99.
Those do not explain a p99 of up to 500 ms from frame to commit. The network may: single gateways repeated up to 740 segments a second, and the stores 2.

## Wrong guesses

- **"A burn of a few seconds finds the starved machines."** It found one, and the check in `spread start` found none. Under the real load, 13 to 30 were named, and they differed from run to run.
- **"A limit on how many nodes are named at once bounds the harm."** It has to limit how often, too.

`quiet-day.json` was not run. The report's figure for disk is of no use in these runs: it ranged from -25 to 547 bytes a message.
