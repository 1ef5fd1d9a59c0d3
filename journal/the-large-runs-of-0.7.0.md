# The large runs of 0.7.0

## The questions

Does the release carry the hospital within twice the limit, plain and as browsers, and what gives first at twice its peak?
[A third of the health system](a-site-lost-and-back.md) got through the loss of a site. Does the whole, and which changes of members are slow? No smaller cluster holds its 1.8 million sockets.
And how long does chat stop when every server really loses its unsynced writes, and one stays down?

**The hospital as browsers was within 1.3 times the limit. Plain, on noisier hosts, it was at 2.1.** The whole health system got through a cut and a heal with nothing lost or unfinished, but its worst seconds were 4.8 and 9.6 s against a target of 1.5.

All runs had `--history-cap 2000 --no-rehearsal` on [virtual machines](../docs/benchmarking.md#several-hosts), whose network is a tunnel that uses their own cores. **There is one run of each,** and none had a violation.
The hospital and the whole ran `d8d7b7a2` with [the new choice of panels](#panels). Times are in ms.

## The hospital

6 stores of 8 cores with 4 shards, 18 gateways of 6, 9 witnesses of 4, and 42 generators of 8. The limit is [measured in the same run](where-the-time-goes-with-credit.md#the-runs).

| Run | p50; p99 | p99 less the generator | The limit's p99 | Stolen from stores, gateways, witnesses, generators | Cores of stores, gateways, witnesses |
|---|---|---|---|---|---|
| Plain | 50; 380 | 333 | 158 | 14%, 12%, 12%, 16% | 8.6, 17.2, 7.8 |
| Browsers, **void** | 46; 28,017 | 10,519 | 350 | 10%, 9%, 8%, 14% | 8.5, 18.7, 9.3 |
| Browsers, with witnesses under ZGC | **43; 172** | **137** | 102 | 11%, 8%, 11%, 15% | 7.9, 18.0, 9.2 |
| A rising rate | 82; 16,695 | 17,990 | 14,418 | 5%, 8%, 8%, 16% | |

In the void run one generator lost 61% of its time, and fell 40 s behind. The repeat left out the two hosts that had lost the most, and so had 40 generators.

| A mean, of the middle tenth and of the slowest 1% | Plain: typical | Slowest | Browsers: typical | Slowest | Browsers: half of the machines; 90%; the last |
|---|---|---|---|---|---|
| The devices' own links | 20.4 | 20.6 | 20.4 | 21.7 | |
| Lost races | 0.1 | 125.3 | 0.1 | 42.1 | 1.1; 2.7; 10.2 |
| To the gateway | 3.8 | 139.5 | 2.7 | 41.0 | 3.0; 5.2; 14.4 |
| Turnstile, signatures, and to the leader | 3.0 | 74.2 | 2.0 | 9.8 | 2.1; 2.8; 4.7, for the last of those |
| Sequencing, replicating and applying | 7.8 | 11.0 | 6.4 | 8.9 | 3.9; 4.4; 4.4, for replicating |
| Waiting for witnesses | 3.0 | 2.9 | 3.2 | 3.9 | 3.3; 3.6; 3.6 |
| To the recipient's gateway, and waiting to be written | 4.7 | 72.0 | 3.4 | 18.4 | 3.1; 4.0; 4.2, for the first |
| To the recipient | 3.8 | **226.7** | 2.7 | **96.6** | 3.5; 8.5; 27.7 |
| Sealing and verifying | 0.4 | 10.2 | 0.4 | 2.6 | |
| The generator's own waits | 2.7 | 63.6 | 2.3 | 60.3 | |
| **All** | **49.4** | **746.0** | **43.3** | **305.0** | |

As browsers, the last machine in each of the devices' stages was a generator that lost half of its time. Gateways spent 11% of their time computing, 6% in the kernel and 20% in the tunnel, and were 55% idle. Stores were 59% idle.

**The slowest 1% is no longer inside the relay.** In the plain run it waited in the network of whichever gateway's host had just begun to take half of its time. One such gateway's loops went on taking one core, while the machine's segments fell from 128,000 a second to 67,000.
Other gateways took most of its devices within about 7 s, and those seconds had a p99 of up to 2 s. [Moving them faster chases its tail](relieving-gateways.md#how-fast-and-to-whom).

Browsers cost the relay 1% and 5% more cores than the plain run. ZGC cost the witnesses no more than G1, so [it could end their pauses](lodging-beside-a-crowd.md#a-process-or-another-collector). G1 stays, since ZGC has had this one run and no large owner.

| A rising rate | Offered; saved a second | p50; p99 | Relay cores |
|---|---|---|---|
| The peak | 40,000; 40,055 | 45; 592 | 25.0 |
| Half again | 60,000; 59,114 | 71; 1,968 | 34.1 |
| Twice | 80,000; **67,968** | 768; **22,184** | 46.0 |
| The peak again, for 25 s | 40,000; 47,621 | 87; 10,576 | 37.2 |

A bare probe took 10 s at p99 in that run, so **the tunnels of 18 gateways cannot carry twice the peak,** though the machines were 47% idle over the run. Six cores did hardly better than [four](where-the-time-goes-with-credit.md#a-rising-rate). The slowest 1% was nearly all lost races, each of which crosses that queue again.

## The whole health system

1,001,465 devices, of which 600,299 were connected, 20 million conversations and 100,000 messages a second, in sites 12, 22 and 30 ms apart. There were 18 stores of 8 cores with 18 shards, 69 gateways of 5, 57 witnesses of 4, and 112 generators of 8.
Setting up took 556 s, and the run cost 480 core-hours. The cut spread over seconds 38 to 41, and the heal over 60 to 65. All 8,100,329 saved messages and 12,262 removals were checked.

| Seconds | Each second's p50 | Each second's p99 | Relay; witness cores | The slowest 1% waited for |
|---|---|---|---|---|
| 22 to 37, calm | 114 at the median | 237 to 948, and 291 at the median | 101; 38 | |
| 39 to 44, the cut | 175 to 301 | **1,540 to 4,755** | 100 to 108; 36 to 80 | Lost races, mostly at stores that had just been handed a shard |
| 47 to 63, still cut | | 270 to 488 | About 80; 70 to 88 | |
| 64 to 66, the heal | 246 to 356 | 1,052 to 1,366 | 173 to 197; 84 to 97 | Lost races |
| 67 to 81 | 150 to 290 | **9,617, falling to 1,376** | 181 to 114; about 80 | The streams of two stores, after handovers |
| 82 to 89 | About 140 | 292 to 808 | About 110; 75 | |

Over the whole peak, delivery took 146 at p50 and 4,244 at p99. Changes of members took 11.1 s at p99, and the slowest new device 9.4 s. No limit is measured between sites.

| Stage | Typical | Slowest 1% | Half of the machines | 90% | The last | Which was last |
|---|---|---|---|---|---|---|
| The devices' own links | 32.6 | 33.1 | | | | |
| Lost races | 1.8 | 608.4 | 10.7 | 31.0 | 175.6 | worker 78, 5% stolen |
| To the gateway | 7.9 | 180.6 | 13.3 | 38.5 | 118.5 | n87, 40% stolen |
| To the leader | 15.1 | 59.8 | 20.5 | 32.1 | 70.9 | n17, 14% stolen |
| Sequencer | 3.8 | 52.4 | 7.2 | 29.7 | 50.4 | n17 |
| Replicating and syncing | 34.3 | 97.2 | 40.4 | 86.4 | 135.2 | n17 |
| Applying and signing | 1.4 | 16.0 | 1.8 | 10.2 | 17.6 | n17 |
| Waiting for witnesses | 18.3 | 19.7 | 23.8 | 41.4 | 44.7 | n17 |
| **To the recipient's gateway** | 16.3 | **1,088.8** | 27.6 | 46.0 | 89.6 | n9, with 3.8 times the work |
| Waiting to be written | 3.9 | 213.5 | 5.7 | 17.3 | 50.2 | n71, 35% stolen |
| **A failover or catching up** | 0.0 | **4,576.2** | 2,523.3 | 3,111.8 | 6,515.1 | n61, in the lost site |
| To the recipient | 6.1 | 31.7 | 7.6 | 15.8 | 66.1 | n71 |
| Sealing, turnstile, signatures and verifying | 0.5 | 18.4 | | | | |
| The generator's own waits | 3.4 | 15.9 | | | | worker 38, 53% stolen |
| **All** | **145.3** | **7,011.6** | | | | |

| Share of the cores' time | Cores | Computing | In the kernel | The tunnel and others | Waiting for the disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|
| Stores | 144 | 22% | 6% | 17% | 1% | 9% | 45% |
| Gateways | 345 | 15% | 6% | 26% | 0 | 7% | 45% |
| Witnesses | 228 | 24% | 6% | 24% | 1% | 6% | 40% |
| Generators | 896 | 27% | 5% | 7% | 0 | 8% | 52% |

## Holding leaders still, which failed

Leaders handed over 19 times in the 12 s after that heal, since each was slow in turn. One shard went to n9, which did not bring the gateways level in 4.7 s, handed it back, and got it again.
n9's one thread for catching up took 0.5 to 0.7 of a core, beside a collector that hardly rested: it allocated up to 2.6 GB a second in a heap of 6.

So we tried a rule: for 20 s after a quarter of the gateways go or come back, a busy leader does not give way for being slow. It is commit `ddfa292b`.
The old and new rules took turns on one cluster, at a third, with a fifth of the direct chats and care teams to shorten the set-up. There were 6 stores of 6 cores with 6 shards, 27 gateways, 18 witnesses of 4 and 36 generators.

| Stores' cores for Java | Rule | Calm seconds' p99: median | Worst second: cut; healed | Changes of leader | Changes of members, p99 | The slowest new device |
|---|---|---|---|---|---|---|
| 6 | **As released** | 161 | **1,283; 1,329** | 10 | **4,457** | 2,689 |
| 6 | Held still | 160 | 1,023; 1,515 | 8 | 3,969 | 3,586 |
| 3 | As released | 222 | 1,838; 5,685 | 14 | 5,055 | 3,787 |
| 3 | Held still | 160 | **10,723; 25,510** | 25 | 14,967 | 10,306 |

**It gained nothing with cores to spare, and did great harm without, so it was taken out.** Our wrong guess was that those handovers only chase their tail. They also share the load out: by the trace, one store kept more than it could carry, and the backlog grew for all 20 s.
What is dear is each handover, so that is what to mend.

## Panels

The first witnesses of the list own the conversations, and panels were chosen from the first too. In an earlier third, the keepers' threads ran on the busiest 8 of 18 witnesses, while 6 others were two thirds idle. Panels now start from the end of the list.
Receipts waited 5.4 ms for witnesses in the calm seconds above, against 8.9 over the whole of that earlier run. The hosts and the witnesses' cores differed too, so **its gain was not timed by itself.** A cluster keeps the panels that it has.

## Power cuts

Three stores, three gateways and three witnesses each had a machine of 4 cores, and the stores also held the authority. They carried 1,600 messages a second from 6,000 devices. All nine lost power three times in one run, and were started 4 s later but for one.

| What stayed down | What ended the wait | Saves resumed |
|---|---|---|
| A store, with a host of the authority | `cluster vouch`, 18 s after the start | 11 s after the command began |
| The same, with `silent_replica = "witnesses"` | Nothing | 15 s after the start, which includes starting Java |
| A witness | `cluster vouch`, 18 s after the start | 5 s after the command began |

All 330,562 saved messages were there afterwards, in order, and nothing was unfinished. **By default neither case heals itself,** since [neither can be told from a rollback](standing-in.md).

## What stands in the way

| Target | Now | Cause |
|---|---|---|
| No second over 1.5 s for the whole | 4.8 and 9.6 s | A new leader catches 69 gateways up on one thread, while the shard goes on. Which part of that is dear was not profiled. A larger heap than 6 GB was not tried |
| Changes of members in 5 s | 11.1 s for the whole, and 4.5 for a third | About a quarter of those begun in the 18 s after the cut took over 5 s, while 200,000 devices dialled other witnesses. Their waits were not traced |
| 45 relay cores for the whole, and 15 for witnesses | 101 and 38. Stores took 37 | At a third of the rate the relay already took about 70, so most is the links between 18 shards and 69 gateways. Hosts with 20,000 sockets force that many gateways |
| 4, 12 and 3 cores for the hospital | 8.6, 17.2 and 7.8 | [No part is large](where-the-time-goes-with-credit.md#what-the-stores-spend) |
| Twice the hospital's peak in 500 ms | 22 s | The tunnels, above |
| A fork that is planted in the cut is flagged in 15 s | Not tried | `bench` cannot plant one |
