# The slowest percent of shift change

The aim at a quarter of the hospital is a p50 of 28 ms, a p99 of 50 and a p99.9 of 100. **It is missed, and a quarter is slower than in 0.4.0.**
Three quarters of the slowest deliveries waited in the generator. Several changes to it that are described here were [taken back](#taken-back).

## Where a delivery waits

A stopwatch timed each leg of every delivery. It is in the commit "Time each leg of each delivery", with `lab/legs.py` to read it.
This is `81045b92` with `short-shift.json --scale 0.25 --history-cap 2000 --no-rehearsal`, once, on an idle 32-core machine. Its p50 was 39 and its p99 244.

| Leg, ms | Floor | p50 | p99 | The longest leg of this share of the slowest 1% |
|---|---|---|---|---|
| The two links | 20 to 23 | 20.2 | 22.5 | 0 |
| The sender waits for its loop | 0 | 1.7 | 90 | 52% |
| Its outbox, on that loop | 0.1 | 0.4 | 18 | 0 |
| From its socket to the first recipient's: mostly the relay | 2.5, estimated | 11.4 | 59 | 6% |
| The recipient's loop reads the socket | 0 | 1.0 | 47 | 12% |
| It shows the message | 0.1 | 0.8 | 49 | 12% |
| A lost race, for 3.4% of deliveries | A second pass | 0 | 29 | 14% |

All seven workers collected in the same seconds, a quarter of the run, when p99 was 348. With no collector and no race under way, p50 was still 36 and p99 75.
Threads then wait for a core nearly as long as they run: the gateways' ran for 4.8 cores and waited for 4.2.
A p99 of 50 needs a pass of 25, since more than 1% of deliveries take two.

## Settings that were tried

One run each, at a quarter on that machine. The first had the busiest host.

| | p50 | p99 | |
|---|---|---|---|
| As it was | 39 | 244 | |
| Two loops a worker, not three | 37 | 267 | |
| Generational ZGC, with 8 GB | 38 | 130 | A core more, a third more heap, and stops of up to 132 ms |
| One collecting thread in each process, and fewer threads in pauses | 39 | 144 | Taken for workers. Servers get two |

We guessed that a young generation that fits the cache would pause for 3 ms. Four workers with different collectors shared one run at 0.125, on a shared machine.

| | Median pause, ms | Showing is late by, p99 | The loops' µs a delivery |
|---|---|---|---|
| Generational Shenandoah, one thread | 0.1 | 8.5 | 75 |
| Parallel, 48 MB young | 22 | 40 | 62 |
| G1, 48 MB | 26 | 44 | 64 |
| Serial, 12 MB | 18 | 2,759 | 48 |

The first worker hardly slowed while it collected alone. So workers now start with different amounts of garbage, and collect in turn.
The first version made that garbage at once, which started a collection and undid it. A race still starts one in every worker, whatever the collector's threshold for spikes.

Four runs at a quarter had that first version, and that day's changes to the relay. **All were worse.** They were on a second idle machine, without the old build beside them.

| | p50 | p99 | |
|---|---|---|---|
| Defaults | 3,156 | 32,588 | The host took 5.6% of the time. Workers collected for half of the run |
| No deoptimising (`PerMethodTrapLimit=0`), two threads a gateway | 786 | 6,148 | The host took 3.1% |
| Workers pinned to 18 cores and not deoptimising, nodes without the collector's pacer | 41 | 951 | A node paused for 247 ms, so the pacer stays, though it can put a gateway to sleep for 10 |
| Four loops, no generations, servers not deoptimising | 96 | 384 | The relay's leg was 33 at p50. Not traced |

A quarter takes 24 to 28 of the 32 cores, and has no slack.

## Races spill over

The other deliveries around the two races are 3% of a run, and had a p99 of 200 to 300. A profile at a tenth showed two causes in the generator's loops.

- Each racer's message searched all the others for its author's, in code that was seldom compiled. That was a quarter of the loops' time, and real devices do it too. It is now a tight loop.
- Long turns got as much time as brief work had just taken. On a loop that is over half busy, each round is then longer than the last, and sockets went unread for up to 86 ms. They now get a quarter as much.

One run each at a tenth, with 30 s of peak and a profiler, on a shared machine. The second also has the slow head starts, and 40 minutes of changes to the relay, so the gains are not split.

| | p50 | p99 | p99.9 | Generator late, p99 | Away from collections and races: p50, p99 |
|---|---|---|---|---|---|
| Before | 29.9 | 87 | 223 | 9 | 29.5, 50 |
| After | 28.8 | 61 | 153 | 4 | 28.4, 44 |

## The generator's cost

It is no cheaper. Reading sockets is 19% of it, the first pass through a core 13, collecting 11, the witness about 12, the outbox 9, and compiling and full devices 6 each.
Fewer copies of each push, an encoder without a `ByteBuffer`, and long turns for changes of keys were not timed by themselves.

Small conversations without history were packed into one array each until they were used. At a quarter, the heap at time 0 fell from 149 KB a device to 104. That was [undone](why-a-quarter-got-slower.md).

Set-up at a quarter still takes about two minutes. Connecting went from 51 to 60 s to 42 to 62, once devices dialled their spares at once. Waiting for spares stays, since a device that has been online for minutes has one.
Loading takes 51 to 67 s. It is bound by the shard's applying thread, over a third of which puts records into a skip list.

## Beside 0.4.0

The quarter, in turn on an idle 32-core machine, with no violation. Each version runs its own generator, and only the new one limits its servers' collecting threads. The new one also shares more decrypting, staggers its collections, and lets messages pass other work.

| | 0.4.0 | `2d4a0664` |
|---|---|---|
| Delivery p50, ms | 33.9, 34.7, 32.4 | **38.9, 45.6, 42.1** |
| p99 | 126, 319, 107 | 111, 191, 196 |
| p99.9 | 235, 1,453, 208 | 183, 365, 432 |
| The slower race of 300 | 355, 472, 406 | **637, 943, 1,609** |
| A change of members, p50 | 224, 228, 218 | 137, 151, 142 |
| Relay cores | 8.0, 8.2, 7.7 | 7.9, 8.3, 8.0 |
| Witness cores | 1.6, 1.6, 1.4 | 2.3, 2.3, 2.3 |
| Generator cores | 12.1, 12.8, 11.9 | 14.9, 15.6, 15.5 |

`c69b0349` had [a p50 of 35 and races under 470](after-the-new-message-path.md), on another machine. [A later entry](why-a-quarter-got-slower.md) looks for the cause.

## Taken back

A review found that these made the generator kinder than that of 0.4.0, so `6a1d62da` reverts them. **Figures from commits that have them cannot be set beside 0.4.0's.**

| Commit | What it did |
|---|---|
| `0a222df8` | Busy devices shared decrypting, and took an extra step so as to count as idle |
| `46eab1a4`, `e568bcf2` | Messages passed changes of keys, and long turns got less of a loop |
| `bb3933d8`, `d9a3341e` | Workers collected in turn, on one thread. Only a benchmark's servers had fewer collecting threads |

[The figures after the revert](why-a-quarter-got-slower.md) are still worse than 0.4.0's. A quarter still differs from 0.4.0's in its layout.
Spare connections make it five nodes and seven workers, against four and five. A worker's share of the cores is rounded up to whole loops, not down, and its heap has more room for garbage (`d6894891`).
