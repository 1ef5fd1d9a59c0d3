# Stalls, and whether moves pay

## The problem

[On noisy hosts](where-the-time-goes-with-credit.md#noisy-hosts-on-one-machine), two seeds of three were worse than in 0.6.0. Leaders and devices moved far more often, and nobody had timed whether that pays.

## At 0.12, the run measures its generator

A run keeps about 21 of 32 cores busy, and the generator has little to spare. In six runs on a machine that ran nothing else, p99 was 276, 572, 908, 2,742, 3,955 and 46,924 ms.
In each, the trace put the largest shares of the deliveries over 83 ms down to the generator's own waits. A race of 300, or a gateway's 3,000 devices moving at once, made it up to 4 s late.
So **those runs say nothing of the relay's p99,** and the earlier comparison may partly show that moves cost the generator. They did show when elections ended:

| A leader stalls, and its successor leads after, in ms | Seed 2, at 43 s | At 53 s |
|---|---|---|
| As it was | 300, 310 | 230, 460 |
| Suspected after 100 ms, whatever came before | 130, 130 | 140, 150 |

## A smaller run

The rest is 0.05 of `short-shift.json` with `--light`, 80 s of peak and four races, on 6 stores, 4 shards and 6 gateways. Two servers lost 38% and 20% of their time, and one stalled every 10 s.
**There is one run of each, and the host was busy itself.** None had a violation. Times are in ms.

| Seed | Suspicion | Moves for slowness | p99 | The seconds in which a gateway stalled | A leader | The last of 300 racers | Devices taken over | Seconds that the cores waited for the host |
|---|---|---|---|---|---|---|---|---|
| 2 | Old | On | 291 | 276, 156, 294 | 336, 530 | 1,713, 699, 1,804, 721 | 10,449 | 378 |
| 2 | New | On | 187 | 131, 254, 140 | 201, 270 | 2,083, 215, 429, 1,673 | 10,511 | 224 |
| 2 | New | Off | 148 | 933, 860, 813 | 171, 294 | 478, 230, 220, 329 | 3,603 | 104 |
| 3 | New | On | 115 | 250, 166, 660, 133, 346, 166 | 198 | 819, 183, 1,400, 215 | 19,110 | 45 |
| 3 | New | Off | 509 | 1,034, 921, 899, 50, 954, 842 | 148 | 552, 234, 211, 280 | 6,534 | 25 |

Switching the moves off was meant to time them, and found two bugs instead. With moves off, [a gateway at ease was never suspected](bugs/bug-gateway-at-ease-was-never-suspected.md).
With moves on, [a racer that moved lost its offer](bugs/bug-offer-went-to-the-old-connection.md). Both are in every row.

Seed 3 ran once more with both mended and moves on, on another machine, whose cores waited 92 s. Its p99 was 116. Gateways' stalls cost 170, 165, 173, 148, 342 and 142, and the races ended after 718, 212, 317 and 220.
**A leader's stall cost 579, where it had cost 198.** It had led for 7 s. By the code, a link's allowance ages only while its peer promises beats, so the first link's 400 ms lasts into a new leader's first 10 to 20 s. That is open.

## Suspicion

An election needs both followers. Each allowed twice the longest pause of *either* end in the last 10 to 20 s, and 400 ms on a new link. So one follower's bad spell, long over, held up the election.

| Option | Verdict |
|---|---|
| Always 100 ms | The quickest elections. But each longer pause of a noisy gateway moved all its devices, and seed 2 had 18,403 taken over against 12,713 |
| Forget every pause sooner | Not tried. A host that pauses every 5 s would cause a takeover each time |
| **Forget a node's own pauses within a second, and let a peer's silence at most double what is allowed** | Chosen. Successors led after 180, 180, 180 and 280 ms, against 320, 330, 240 and 500 |

The first link to a process keeps its 400 ms for 10 to 20 s, since a new one is cold. Only the last run had that.

## Do moves pay?

| | On | Off |
|---|---|---|
| Seed 3, away from stalls: deliveries over 83 ms that the trace puts down to gateways | 0.97% | 0.94% |
| To stores | 0.11% | 0.06% |
| Seed 2, the median second of one gateway's first 10 s of losing 38%, beside one that lost 20% | 95 | 92 |
| Of its next 10 s | 43 | 107 |

**A takeover pays once the slowness lasts, and gains nothing in a spell of 10 s.** Hosts at full size stayed slow for whole runs, so it stays.
A handover for slowness showed neither gain nor loss: only one or two happened in a run, and a noisy leader of such light shards hardly reaches the p99. It stays for [what it did at full size](judging-a-leader.md#what-it-gained).
Most "changes of leader" are elections after stalls, the meta group's among them, and the way back. The seconds of a handing back had 46 to 150 ms.

## What stayed beside credit

`dense-steps.json` ran on three nodes with four cores, for 48 s at each rate. Three switches went through their eight mixes in slots of 3 s. It is one run, with two slots for each mix and rate, on a busy host.

| A second's p99 without it, over that with it | 7,000 a second | 10,000 | |
|---|---|---|---|
| `Shortage`'s holding | 1.03 | 1.61 | It stays |
| `StandingQueue` | 1.03 | 1.09 | It is for [a full network](overload.md), which this run had not. It stays, untimed there since credit |
| `Haste`, in all three uses | 0.71 | 0.65 | It costs when the processor is short, and [saves a ward 4 ms](hurried-runs.md) when it is not |

At 13,000 a second the nodes fell behind, and p99 reached 51 s. `FilePace` was not timed.

## Not done

- `hot-churn.json` and the incident are unchanged. Their one run each was on a host that took a fifth of the time or more. [The floor](respite-between-removals.md#on-real-processes) of about 300 ms for a voided phone still stands.
- A new leader's cold code was not profiled. `Understudy` rehearses neither Raft's leading nor the words to witnesses.
