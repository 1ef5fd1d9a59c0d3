# What the fixes since 0.3.0 cost

```sh
./chainmail bench workloads/short-shift.json --scale 0.1 --history-cap 2000 --light --no-rehearsal --victim n1 --kill-at 55
```

That is 15,004 devices and 4,010 saves a second, on three nodes, with one killed. The machine had 32 AMD EPYC cores, and ran the generator too. The two commits ran in turn.
**`bench` called every run spoiled**, since the host took a tenth of the CPU for 6 to 20 s of each. So these show no large cost, and no gain either.

| Commit | Delivery p50, ms | p99 | Longest stall | Relay cores | Violations |
|---|---|---|---|---|---|
| `c3f85444` | 30.0, 29.7, 30.0 | 615, 760, 736 | 408, 387, 340 | 4.32, 4.32, 4.31 | 0 |
| `4285cb7c` | 30.8, 29.6, 29.1 | 459, 408, 666 | 207, 152, 268 | 4.22, 4.16, 4.02 | 0 |

The p99 is mostly the two seconds after the kill. In the first pair the victim seems not to have led the shard. `--light` leaves out full devices, so the cost on a real device's store is not in these figures.

A browser's first download grew to just over 1.5 MB, so its test now allows 1.6. Each bug's own entry has what its fix costs in availability and in formats.

## Waiting for a witness

The same command, on the commits before and after receipts began to wait for a witness. That ran on the same machine, so a real one adds its round trip.

| Commit | Delivery p50, ms | p99 | Longest stall | Relay cores | Witness cores | Violations |
|---|---|---|---|---|---|---|
| `c779f4b7` | 28.7, 28.4, 28.5 | 526, 529, 545 | 365, 206, 198 | 4.07, 3.94, 3.96 | 0.45, 0.39, 0.40 | 0 |
| `0a422c4e` | 29.0, 29.9, 29.2 | 461, 676, 453 | 248, 203, 163 | 3.84, 4.18, 3.96 | 0.42, 0.48, 0.45 | 0 |

The delivery figures are those of the report's `hit` row, for the devices that the fault reached.
These runs are from before a device began to tell the witness each head that it signs, which is one more small frame for each send.

## A ward whose members keep changing

```sh
./chainmail bench workloads/hot-churn.json --history-cap 2000 --light --no-rehearsal
```

Five runs of each commit, in turn, on the same kind of machine.

| Commit | A change of members, p50, ms | Delivery p99 | Longest stall | Relay cores |
|---|---|---|---|---|
| `c3f85444` | 521, 520, 491, 494, 472 | 604, 633, 547, 570, 551 | 522, 456, 476, 562, 621 | 3.25, 3.14, 2.88, 3.09, 2.88 |
| `658d9e30` | 868, 772, **12,288**, 916, **3,748** | not kept, 497, not kept, 525, **2,769** | 152, 148, **3,495**, 169, 593 | 3.20, 3.09, 4.25, 2.99, 3.84 |

Neither had a violation, and every change ended. In each run of `658d9e30`, one to three ended as refused, with `NO_LONGER_A_MEMBER`, which the report's table then showed as "never".
A change takes longer than it did, and **two of the five runs fell seconds behind**. In the second of them the host also took processor time away.

[The cause](bugs/bug-new-queued-removals-fall-behind.md) was a queue of removals. Six runs in turn, before and after its fix, with no violation and none called spoiled:

| | A change of members, p50, ms | Delivery p99 | Slowest delivery |
|---|---|---|---|
| `ad38fa36` | 782, 645, **1,208**, **3,682**, 776, 683 | 563, 468, 634, **2,953**, 492, 484 | 1,176, 1,262, 3,041, **11,403**, 1,265, 1,070 |
| With the fix | 601, 759, 713, 618, 617, 609 | 526, 621, 674, 529, 531, 629 | 2,014, 3,080, 2,292, 1,579, 2,269, 2,591 |

With the fix the slowest change took 2.7 to 3.5 s. The slowest delivery is about a second later than in the good runs before it.

## The shift change

`bench workloads/shift-change.json --scale 0.1`, with n1 killed, three runs of each commit. None had a violation. The second of each was called spoiled, and whether n1 led was not recorded.

| Commit | Delivery p50, ms | p99 | Witness cores |
|---|---|---|---|
| `c3f85444` | 28.4, 32.5, 28.2 | 216, 904, 118 | 0.35 to 0.42 |
| `0171b334` | 29.1, 31.6, 29.3 | 93, 399, 268 | 0.52 to 0.59 |

Later, with `--history-cap 2000 --light --no-rehearsal --victim n1 --kill-at 90`, three runs of each in turn on 32 AMD EPYC cores. Each had 547,610 saved messages, all found on the relay, and no violation.
The third of `765269c1` was called spoiled. Whether n1 led was not recorded.

| Commit | Delivery p50, ms | p99 | p99 in the second of the kill | Longest stall | Relay cores | Witness cores |
|---|---|---|---|---|---|---|
| `c3f85444` | 27.9, 27.8, 27.9 | 255, 92, 220 | 1,530, 1,155, 1,562 | 381, 301, 302 | 3.41, 3.36, 3.41 | 0.36, 0.34, 0.34 |
| `765269c1` | 29.1, 29.8, 29.4 | 302, 448, 171 | 1,645, 2,038, 1,409 | 566, 304, 336 | 3.53, 3.75, 3.59 | 0.53, 0.57, 0.54 |

So the fixes cost about 1.5 ms at the median, 5% more of the relay's processors and 60% more of the witness's. The ranges of the p99 overlap.

The same on `c58757ad`, with no violation and none called spoiled:

| Commit | Delivery p50, ms | p99 | Longest stall | Relay cores | Witness cores |
|---|---|---|---|---|---|
| `c3f85444` | 28.2, 28.1, 27.9 | 108, 353, 205 | 331, 341, 243 | 3.57, 3.44, 3.38 | 0.39, 0.34, 0.34 |
| `c58757ad` | 29.5, 28.7, 29.0 | 226, 135, 143 | 346, 260, 234 | 3.65, 3.40, 3.45 | 0.54, 0.50, 0.51 |

That is about 1 ms at the median and half as much again of the witness's processors. The relay's ranges overlap, as do those of the p99.

## The fixes after 0.4.0

`./chainmail bench workloads/short-shift.json --scale 0.25 --history-cap 2000 --no-rehearsal`, three runs each, in turn, on 32 cores that ran nothing else. Every run checked all 614,990 messages, with no violation.

| | 0.4.0 (b7c66746) | 76607af1 |
|---|---|---|
| Delivery p50, ms | 32.7, 32.0, 32.0 | 34.6, 33.0, 33.7 |
| Delivery p99, ms | 117, 68, 73 | 85, 91, 112 |
| A change of members, p50, ms | 220, 219, 210 | 177, 163, 168 |
| Relay cores | 7.8, 7.7, 7.7 | 7.9, 7.6, 7.7 |
| Witness cores | 1.6, 1.5, 1.5 | 2.4, 2.1, 2.1 |
| Generator cores | 11.8, 11.8, 11.8 | 12.5, 12.1, 12.4 |
| The generator's lateness, p99, ms | 14, 6, 7 | 9, 10, 14 |

The median is 1 to 2 ms worse, and the witnesses cost two fifths more. Two owners and a sync at each commit are the likely causes, but the changes were not timed apart.
The p99 follows the generator's lateness, and the bench warned of that in one run of 0.4.0 and in all three of the other.
