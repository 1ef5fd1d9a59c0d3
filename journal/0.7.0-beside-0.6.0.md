# 0.7.0 beside 0.6.0

## The question

Does a gain of this release hide a collapse in another kind of workload? [The last try](a-site-lost-and-back.md#on-starved-cores-the-heal-is-still-bad) was spoiled by its host.

**No kind collapsed, but on one machine 0.7.0 is no faster, and takes more cores:** 10 to 18% more for the main job on three nodes, and 4% on twelve. A store's death, the incident and noisy hosts were worse. The causes were not found.

0.6.0 (`1bbeab34`) and the new build took turns on AMD EPYC machines of 32 cores that ran nothing else, each with its own generator. Every run that reported had no violation, and nothing unfinished.
Times are in ms. A cell has 0.6.0's runs, a slash, and the new build's. *Waited* is the seconds for which the cores waited for their host, over each turn of several workloads.

## Every kind

The kinds and their options are those of `lab/compare.py`, with `--allow-starved`. These ran `d8d7b7a2`, and waited 390, 171 / 410, 196. `large` waited 11 / 77.

| Kind | p50 | p99 | Worst second | Relay cores | Witness cores |
|---|---|---|---|---|---|
| `incident` | 314, 208 / 633, 295 | **7,438, 2,053 / 14,459, 4,743** | 14,000, 3,893 / 19,415, 7,148 | 5.28, 5.32 / 5.91, 6.05 | 0.63, 0.61 / 0.64, 0.65 |
| `churn` | 118, 115 / 117, 114 | 363, 367 / 357, 346 | 464, 471 / 485, 413 | 3.51, 3.33 / 3.74, 3.56 | 0.46, 0.44 / 0.56, 0.52 |
| `race`, until all are saved | 179, 183 / 183, 184 | 225, 247 / 253, 233 | | 0.63, 0.61 / 0.68, 0.67 | 0.09, 0.08 / 0.10, 0.09 |
| `feed` | 13, 13 / 12, 12 | 125, 81 / 75, 79 | 225, 207 / 194, 206 | 2.26, 2.23 / 2.61, 2.53 | 0.27, 0.28 / 0.35, 0.36 |
| `large` | 29 / 29 | 92 / 95 | 109 / 109 | 2.44 / 2.87 | 0.22 / 0.32 |

The incident's generator was 2.8, 1.4 / 4.3, 1.8 s late. The new build's slowest 1% spent 12,642 and 3,476 ms on the generator's lateness in races, 2,144 and 212 on lost races, and 1,498 and 1,264 behind an earlier send.
So it ran again below, at full length on a quieter host. These ran `0063d265`, and waited 17, 23, 96 / 20, 117, 53. The main job stood in for the kind `shift`.

| Kind | p50 | p99 | Worst second | Relay cores | Witness cores |
|---|---|---|---|---|---|
| The main job: `short-shift.json --scale 0.1` | 28.6, 29.2, 28.9 / 28.2, 28.7, 29.0 | 49, 51, 52 / 51, 52, 55 | 132, 122, 122 / 120, 150, 256 | **3.46, 3.77, 3.63 / 3.94, 4.13, 4.30** | 0.44, 0.50, 0.48 / 0.47, 0.50, 0.51 |
| `incident.json --scale 0.1`, whole | 74, 78, 94 / 78, 83, 87 | **304, 437, 646 / 394, 553, 657** | 731, 859, 1,235 / 752, 982, 1,382 | 4.60, 4.91, 5.18 / 5.26, 5.69, 5.75 | 0.60, 0.59, 0.65 / 0.60, 0.65, 0.66 |
| `pages` | 30 / 29 | 61 / 68 | 252 / 266 | 4.37 / 4.51 | 0.66 / 0.66 |
| `quiet` | 28 / 28 | 37 / 36 | 42 / 45 | 1.92 / 2.20 | 0.34 / 0.38 |
| `surge` | 30 / 31 | 55 / 64 | 98 / 94 | 4.75 / 5.72 | 0.67 / 0.81 |
| `wifi`, until all are saved | 496 / 582 | 697 / 1,095 | | 0.81 / 1.04 | 0.13 / 0.13 |
| `morning` | 28 / 28 | 57 / 57 | 197 / 235 | 3.35 / 4.01 | 0.52 / 0.62 |
| `storm` | 30 / 29 | 1,439 / 1,748 | 2,472 / 2,802 | 3.41 / 3.69 | 0.67 / 0.74 |
| `store` | 29 / 29 | **54 / 113** | **137 / 293** | 4.18 / 4.58 | 0.51 / 0.57 |
| `gateway` | 29 / 28 | 72 / 58 | 245 / 267 | 4.36 / 4.55 | 0.51 / 0.53 |

The main job's limit was 21 at p50, and 38, 40 and 27 at p99. In the whole incident the generator's own waits were 207, 360 and 508 ms or more of the slowest 1%, and the limit's p99 was about 200.
When the store was killed, the slowest 1% spent 94 ms on the way to the leader. The storm's generator was 1 s late on both builds, and the new build's slowest 1% waited 1,283 ms to be written.

## Noisy hosts, a leader's death and slow syncs

These ran `ee07fbe5`. The first three are `short-shift.json --scale 0.12` on 6 stores, 4 shards and 6 gateways, disturbed from outside as `--noisy-hosts` does, since 0.6.0 lacks that option. There was no time for three of each.

| Run | p50 | p99 | Worst second | Changes of leader | Relay cores | Witness cores | Waited |
|---|---|---|---|---|---|---|---|
| Calm | 31 / 29 | 65 / 55 | | 0 / 0 | 7.59 / 7.92 | 1.38 / 1.45 | 8 / 3 |
| Noisy, seed 1 | 33 / none | 299 / **no report** | 1,048 / none | 2 / none | 8.51 / none | 1.77 / none | 13 / 136 |
| Noisy, seed 2 | 34 / 33 | **148 / 230** | **377 / 1,004** | 2 / 10 | 9.50 / 10.03 | 1.81 / 1.71 | 40 / 13 |
| `store`, with `--victim leader` | 30 / 29 | 71 / 96 | **183 / 303** | 1 / 1 | 4.40 / 4.64 | | 8 / 3 |
| `brief-shift.json --scale 0.1 --light --slow-syncs 10` | none / 40 | none / 67 | none / 201 | | none / 4.20 | | none / 3 |

**The new build's run with seed 1 was stopped at our limit of 170 s,** where the others took about 140. Whether its host or the build was to blame is unknown. [At this scale the generator is nearly full](stalls-and-moves.md#at-012-the-run-measures-its-generator).
Slow syncs added about 11 ms to the main job's median of 29, against an aim of 18. No run of just that workload with quick syncs was made beside it.

## Beside NATS

The [manual](../docs/performance.md#beside-nats-jetstream) has both runs of `ee07fbe5`, which waited 136 and 13. The stopped run above may still have been ending during the first.
NATS had three streams and ten subscribers to a message, and held 13,500 and 9,960 a second for 8 s. Offered 16,500, we saved 16,490 in one run and 13,267 in the other. 0.6.0 was not run.
[An earlier build](short-of-processor.md) held 10,000 to 12,000 at 100 ms, after 35 s of warm-up where these had 15.

## Not found

A script that was to count the nodes' processor time by thread matched no process, so the extra cores are not shared out. Tracing, and the entries that leaders now send to witnesses, are guesses.

Figures that only older releases gave have left the manual, with its table of the longest waits. They are in `docs/performance.md` at `1bbeab34`, and in the journal files that it links to.
