# The figures of 0.3.0 on one machine

These are all the runs of `02c46147`, the worse and the spoiled ones too. Changes that came after it were not measured here.
Each command is `./chainmail bench workloads/` followed by what is given, with `--history-cap 2000 --no-rehearsal --keep D`.
Nothing was tuned with `chainmail tune`. The runs at the peak of a quarter shared one quiet AMD EPYC virtual machine of 32 cores, and all the others shared a second.
No finished run found a violation or a missing delivery, and none reported a starved machine. Times are in milliseconds unless a unit is given.

## A quarter, against the yardstick

`short-shift.json --scale 0.25 --worker-threads 3` ran alternately with the yardstick, `9bc1e11e`. At this size `bench` starts four nodes.
The yardstick gave them four shards, and the new relay two.
The last two columns are one more run of the new relay each.

| | `9bc1e11e` | `02c46147` | Target | `--browsers 1` | `--keep-hot ward` |
|---|---|---|---|---|---|
| Delivery p50 | 40.7, 40.6, 42.2 | 29.9, 30.9, 30.8 | 28: missed | 32.5 | 29.6 |
| p99 | 129, 132, 255 | 82, 60, 76 | 50: missed | 121 | 69 |
| p99.9 | 228, 252, 353 | 176, 102, 164 | 100: missed | 207 | 128 |
| Relay cores | 7.65, 7.67, 7.49 | 7.67, 7.31, 7.72 | Half: missed | 8.42 | 7.46 |
| Witness cores | 1.14, 1.02, 0.98 | 0.84, 0.84, 0.86 | | 0.92 | 0.80 |
| The faster race, saved | 349, 284, 291 | 201, 240, 273 | 150: missed | 302 | 190 |
| The slower race, saved | 493, 325, 444 | 398, 279, 395 | | 402 | 444 |
| The faster race, delivered | 429, 351, 339 | 336, 248, 283 | 250: missed | 358 | 205 |
| The slower race, delivered | 554, 379, 521 | 497, 441, 502 | | 536 | 505 |
| Catching up, p99 | 531, 428, 554 | 390, 278, 321 | | 481 | 257 |
| The slowest join | 973, 962, 958 | 907, 884, 930 | | 977 | 872 |
| Bytes a push | 1,209, 1,208, 1,214 | 1,135, 1,142, 1,139 | | 1,140 | 1,135 |
| Generator's lateness, p99 | 13.9, 13.8, 14.6 | 6.2, 3.6, 5.4 | 2: missed | 15.9 | 4.7 |
| Runs with its warning | The first two | None | None: met | Yes | No |
| Its µs a delivery | 88, 88, 87 | 74, 73, 75 | 40: missed | 87 | 72 |
| Its KB a device | 121, 120, 120 | 114, 115, 114 | 30: missed | 116 | 114 |
| Set-up, s | 73, 60, 62 | 56, 58, 56 | 40: missed | 59 | 57 |

Every run had 9.73 to 9.79 million pushes. Delivery gained beyond the noise at all three percentiles, and the relay's cores did not.
Each commit ran with its own generator, and [the newer one is cheaper](generator-stalls.md), so part of the gain in the tail is the generator's.
Most seconds have a p99 of 50 to 60. The worst is second 45 in all three runs, at 195 to 258.

Browsers' connections cost the relay 10% more than the median of the three runs, where 15% is allowed. Their p99 was not the same, but the generator was late in that run.
Keeping the wards hot made no difference beyond the noise.

## A tenth, against 0.2.0

There was time for one pair of `short-shift.json --scale 0.1`. It agrees with [the three pairs against the yardstick](waiting-twice.md): the delay is shorter, and the cores are no fewer.

| | `44ab98a0` | `02c46147` |
|---|---|---|
| Delivery p50, p99, p99.9 | 36.6, 68, 126 | 28.3, 51, 76 |
| Relay cores, with a target of 1.8 | 3.56 | **3.87: worse** |
| Witness cores | 0.37 | 0.33 |
| The two races, saved | 207, 245 | 193, 238 |
| The two races, delivered | 343, 611 | 200, 259 |
| Generator's cores, and lateness at p99 | 7.6, 2.7 | 5.5, 1.6 |

## Four cores, against NATS JetStream

`dense-steps.json --light --relay-cpus 0-3 --worker-cpus 4-27 --witness-cpus 28-31` ran once, with no warning.

| Messages a second | 4,000 | 5,000 | 6,000 | 7,000 | 8,000 | 9,000 | 10,000 | 11,000 |
|---|---|---|---|---|---|---|---|---|
| Delivery p99 | 27 | 38 | 41 | 72 | 62 | 48 | 74 | 78 |
| Relay cores | 2.9 | 3.1 | 3.3 | 3.5 | 3.5 | 3.5 | 3.6 | 3.6 |

NATS 2.15.1 ran just after it on the same cores, with three streams and fsync always, [as before](dense-against-nats.md). It held 10,200 for 8 s at a p99 of 66.
At 12,000 it passed a probe of 3 s at 90, and failed to hold for 8 s at 106. Its probes at 13,280, 14,697 and 18,000 failed, at 115 to 129.

So Chainmail held 11,000, which is its last step, and the limit of NATS lies between 10,200 and 12,000. **They are level, as far as one run can tell.** It shows neither that Chainmail is ahead, nor twice as fast.

## Faults and a surge, at a quarter

Each ran once. The faults are `brief-fault.json --scale 0.25 --light --worker-threads 3 --nodes 7 --stores 3`, in which n1 leads the only shard and n7 is one of four gateways.
Before the fault, p99 was 60 to 75.

| Fault | Delivery p99 in each second from 27 on | Target |
|---|---|---|
| `--victim n1 --kill-at 28` | 489, 694, 261, 69, 50 | 250 in the worst second: missed |
| `--victim n7 --kill-at 28` | 63, 3,187, 2,179, 1,156, 259, 54 | 600: missed |
| `--victim n7 --slow-at 28` | 60, 474, 797, 2,722, 3,127, 2,435, 2,024, 1,197, 398, 84, 63 | 90 from 5 s on: missed. It took 8 s |
| `--victim n1 --freeze-at 28` | Spoiled | 500 |
| `--victim n7 --freeze-at 28` | Spoiled | 1,500 |

- **The generator is in two of these figures.** It ran 1.0 to 1.3 s late for two or three seconds while the roughly 9,400 devices of n7 connected elsewhere. How much of each miss that explains was not isolated. When the store was killed it ran at most 22 ms late.
- **The frozen runs were spoiled by our own limit of 180 s.** Their load had ended, with saves keeping up with sends, but they were stopped before the report. The audit after a run also asks the frozen node,
  and may take two minutes to give up. Neither run's answers were checked. Give such a run more time, or thaw the node with `--return-at`.

`brief-surge.json --scale 0.25 --light --worker-threads 3` doubles the peak for 12 s. The relay saved 19,891 a second of 20,000 on 11.1 cores, and 16,518 in the worst second.
Delivery p99 was 54 before, 857 during and 53 after, so the target of 250 was missed. In each second of the surge it was 79, 1,630, 1,367, 590, 123, 97, 151, 134, 1,164, 1,073, 434 and 114.
Both bad stretches began with two seconds in which the generator ran 1.0 to 1.5 s late, so this run cannot say what the relay alone would give.

## False alarms about slow nodes

In the eleven finished runs of the new relay, no healthy node called itself slow while the load ran. One did for 3.6 s during a set-up, 48 s before its run began.
The node that was slowed said so after 2.6 s, and did not change its mind.

## Not run

Time ran out before `hospital-storm.json`, `morning.json`, killing every node at once, two more pairs at a tenth, and a comparison with the first version, `5667b43` ([baseline.md](baseline.md)).
