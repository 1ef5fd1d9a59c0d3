# Where a failover's time goes

[Kept sends](after-an-election.md) and [spare connections](spare-connections.md) had been built, but never timed cleanly. Figures are the worst second's delivery p99, in ms.
No run broke a promise.

These are `81045b92` on an idle 32-core machine, with `brief-fault.json --scale 0.2 --light --worker-threads 3 --nodes 7 --stores 3 --kill-at 28 --no-rehearsal --history-cap 2000`.

| Killed | 0.4.0, on another day | `81045b92` | The generator was late by | The longest delivery |
|---|---|---|---|---|
| The store that leads | 3,135, 994, 673 | 419, 364, 328 | 57, 31, 30 | 581 |
| A gateway | 3,412, 5,550, 3,146 | 1,961, 1,042, 955 | 90, 53, 85 | 3,326 |

The timelines come from throwaway stopwatches on a shared machine, one run each, in ms from the fault.

## A gateway

At a tenth, the stores suspected it at 75 to 92, its sockets closed at 169, and its devices were taken over at 278.

We had blamed the syncs and handshakes that follow a takeover, and began to spread them wider. That was wrong: the seconds in which they ran had a p99 of 41 to 60.
What was late had been sent in the first 100 ms. It was never replayed, and so waited for the sync.

| Cause | Change |
|---|---|
| A killed process keeps its sockets until its memory is freed. Their closing counted as a sign of life, so the replay began 170 ms too late | Only bytes count |
| A suspicion waited up to 300 ms for the next report | It is reported at once, and so is its end |
| Any change of members made the leader forget those members' last pushes | Only a sync disregards them |

## A store

| Link down | Votes asked | Won | Witness told | Gateways follow | First batch proposed | Pushed | Oldest shown |
|---|---|---|---|---|---|---|---|
| 59 | 73 | 91 | 109 | 126 | 149 | 174 | About 250 |

Half of the wait came after the new leader served. The whole backlog, 595 sends, went as one batch, so the oldest waited for all the rest at every stage.
Each turnstile now passes its backlog oldest first, in 16 slices 4 ms apart.

## A slow node

A gateway that stood still for 60 ms in every 80 was named after 1.7 s, and a leader then waited another second to hand over. Shortening the probes' window would have made every
verdict jumpier. `Stoppages` looks only for four stops in quick succession, which the 20 ms beat of a busy link shows for nothing. It counts as a fixed 250 ms, so on a machine that starves all
nodes alike none stands out. The name now comes at 305, and a grossly slow leader hands over 150 ms later.

## The return hurt more than the fault

At a twentieth on 9 cores, a frozen leader that served a third of the devices cost 248. Its waking, 3 s later, cost **1,235**. It hung up on 5,000 connections, by then all spares, and the machine was
full for 3 s. It then began to rehearse the code that it had just run as leader. Slow nodes sent their spares away too, so three faults cost 7,500 devices 17,000 handshakes, and
each fault found more devices with no spare. Two slow leaders in that run cost 3,363 and 1,031.

A node now keeps its spares until it has been unwell for 7 s. The price is that a device whose own node fails within that time may first try an unwell one.

## Afterwards

**One run,** on 18 cores of a shared machine: `brief-fault.json` at a tenth, lengthened, on three nodes that each store and serve devices. The faults came in this order.
The rows at a fifth have not been repeated on an idle machine, so the slices' own gain is unknown.

| Second | Fault | Devices taken over | A new leader serves | Worst second | Target |
|---|---|---|---|---|---|
| 25 | The leader freezes | 129 | 191 | 272 | 500 |
| 28 | It wakes | | | 174 | |
| 40 | The leader is slow for 5 s | 334 | 585 | 724 | 1,000 |
| 49 | So is the next | 315 | 561 | 733 | 1,000 |
| 91 | A follower is killed, with a third of the devices | 241 | | 222 | 500 |

Single deliveries took up to 2.6 s with the frozen leader, and 5.3 s with a slow one. We did not trace them. A device with no spare, or a push that no leader replays, would explain it.

## The rehearsal stays

The leading store of three was killed at a tenth, with four gateways, one run each.

| From the moment that its successor leads | With `Understudy` | Without |
|---|---|---|
| The first push | 25 | 208 |
| 500 sends pushed | 85 | 208 |
| Worst second | Cut short by our time limit. 230 at `81045b92` | 466 |

## A rolling restart

`cluster restart` stopped the leader first, and its heir next, which handed the shard to a node that was two seconds old. It now does leaders last, and leaves a busy cluster 20 s between nodes.

With that, new code to new code under `brief-shift.json` at a **twentieth**, on 18 cores with three witnesses, the roll took 97 s and its worst second was 96 (one run). The second of the workload's race of 300 had 228.
The authority's restart came as the load ended. An earlier run on 9 cores reached 1,587 as the first witness stopped, with the generator as late.

The first step, from 0.4.0 with its own devices and one witness, cost 291 for the witness, 1,050 and 2,078 for the followers, and **4,706** for the leader (one run, a twentieth).
That roll made no pauses, because 0.4.0 does not report the load that they went by. So the lead and 6,000 devices fell on nodes that were seconds old. The pauses now go by the logs' growth.

`upgrade/roll_under_load.py` then ran at a **tenth**, on 18 cores of a shared machine, with 0.4.0's devices, one witness, and histories capped at 200. Nothing was lost, doubled or refused.

| Run | Who stops | Witness | Followers | Leader | Authority |
|---|---|---|---|---|---|
| 1 | 0.4.0 | 710 | 3,217 and 2,433 | 5,526 | 415 |
| 1 | The new code | 139 | 222 and 175 | 117 | 74 |
| 2 | 0.4.0 | 5,833 | 40,763 and 40,796 | 40,337 | 41,091 |
| 2 | The new code | 32,063 | 27,066 and 17,924 | 203 | 81 |

So 250 ms was **met in one run of two**. Both carry the warning that the generator was measured too. In the second, builds and five other clusters filled the machine's other cores and shared its disk,
the generator ran up to 11 s late, and `bench` called the run spoiled. Its backlog began as the first node of 0.4.0 stopped, in a second that also counts for the witness, and lasted over a minute.

That run showed a fault that is still open: **`cluster restart` made no pauses** while the cluster was behind, and replaced all three nodes in 22 s. It calls a cluster busy only if its logs grow by 50 commands a second
during the step. Probably an overloaded shard logs fewer, larger commands, and so looks idle. How much of the 41 s the missing pauses caused is not known. The load should be judged before the first server stops.

A stopping witness dropped its devices all at once in these runs. It now [sends them away bit by bit](losing-a-witness.md#leaving-as-fast-as-the-others-can-take-them).

## False failovers, and what idle spares cost

| At a tenth | Leader changes | Devices taken over |
|---|---|---|
| The calm 25 s before the first fault, in three runs | 0 | 0 |
| 60 s on the links of `bad-wifi.json`, at a twentieth. No device switched by itself either | 0 | 0 |
| 54 spinning processes on the 18 cores for 10 s, with deliveries 10 s late | 0 | 4, from a node that was still named for an earlier fault |

In calm there are about 10 handshakes a second, all from devices that come and go. Beats and pings, of spares and serving connections together, are under 2% of the pushes by count.
So we cut nothing there. What the spares' memory costs the collectors has not been measured.

## All the changes together

Three runs of each at `7709697e`, in turn, at a fifth on an idle 32-core machine, with no violation. That commit still had the kinder generator that `6a1d62da` took back.

| Killed | The worst second's p99, ms | The generator was then late by | The slowest delivery |
|---|---|---|---|
| A store | 313, 196, 231 | 31, 16, 13 | 519, 362, 380 |
| A gateway | 637, 647, 917 | 101, 89, 144 | 1,087, 1,256, 1,391 |

## The other faults

Three rounds at `1a8807b5`, two clusters at a time on 16 cores each, with `--light --history-cap 2000 --no-rehearsal`.
**The first round is spoiled,** so each row has only two good runs. The machine waited 6,910 core-seconds for its host in it, against 207 and 2 in the others.
Two of its runs met our time limit, and three were tens of seconds behind before any fault. Two of those ended with sends, deliveries and 32 or 33 changes of members unfinished. No report shows any other violation.

The first four faults ran `brief-fault.json` or `brief-surge.json` with `--scale 0.08 --nodes 3 --witnesses 3`, and all warn that the generator was measured too: it was 2 to 21 ms late at p99.
The last two ran `health-system.json --scale 0.008 --sites 12,22,30 --nodes 6 --stores 3 --witnesses 6`.

| Fault | In ms | Spoiled | Second | Third | Target |
|---|---|---|---|---|---|
| The leader freezes for 10 s | The worst second's p99 | Unfinished | 442 | 344 | 500 |
| The leader is slow for 5 s | The same | 40,927 | 426 | 386 | |
| So is the next, 4 s later | The same | 29,573 | **1,700** | 435 | |
| | The run's longest send | 44,761 | **1,700** | **2,070** | 1,000 |
| Witness `w1` stutters for 12 s | The worst second's p99 meanwhile | No report | 70 | 65 | |
| | The run's longest send | | **280** | **223** | 200 |
| Twice the peak for 12 s | The worst second's p99 | Unfinished | **290** | 160 | 250 |
| | The whole surge's p99 | Unfinished | 162 | 97 | |
| The leader's site is cut off for 40 s | The worst second's p99 | No report | 1,089 | 1,019 | 1,500 |
| | The slowest change of members | | 2,566 | 3,045 | 5,000 |
| | The slowest new device | | 2,531 | 2,621 | 5,000 |
| | The slowest catching up | | 4,135 | 4,252 | 5,000 |
| The authority's leader is killed, 0.1 s before a device joins | The slowest new device | 4,338 | 1,590 | 1,755 | 5,000 |

The workload's Wi-Fi stalls for up to 300 ms, which may be all that the stuttering witness's longest sends show. With a frozen or slow leader, single deliveries still took 3.2 to 4.4 s. We traced neither those nor the slow leaders' longest sends.
