# What the fixes after 0.5.0 cost

`short-shift.json` at a tenth, with every answer checked, ran on a fresh machine of 32 cores that did nothing else. The two commits took turns, with no warm-up. No run had a violation, or left anything unfinished.

| Commit | Delivery p50, ms | p99, ms |
|---|---|---|
| 4290f3d3, which is 0.5.0 | 29.14, 28.42, 28.40 | 54.27, 51.78, 50.40 |
| 06c46c5c: conditions on sends, ids, one reader, no receipt without a witness, lodged removals | 29.34, 28.74, 29.01 | 51.42, 50.37, 50.98 |

The median rose by 0.2 to 0.6 ms in each pair. The p99 is within the old range.

| Commit | Delivery p50, ms | p99, ms |
|---|---|---|
| 4290f3d3 again | 28.69, 28.53, 28.72 | 51.07, 51.01, 49.73 |
| a46a1f8f: also pushes that outlast a server, readers who restate calls, and ids that a copy can tell | 28.99, 29.01, 29.22 | 51.20, 51.07, 51.62 |

It was slower in each pair: by 0.3 to 0.5 ms at the median, and 0.1 to 1.9 ms at p99.

| Commit | Delivery p50, ms | p99, ms |
|---|---|---|
| 4290f3d3 again | 29.34, 28.99, 28.93 | 55.68, 53.06, 53.92 |
| 65e88009: also witnesses that prove that they ran on, and the patient whom an author was told of | 30.22, 29.58, 29.20 | 53.66, 51.17, 53.70 |

The median was 0.3 to 0.9 ms slower in each pair, and the p99 no slower.

| Commit | Delivery p50, ms | p99, ms |
|---|---|---|
| 4290f3d3 again | 29.07, 27.76, 28.24 | 58.34, 48.22, 49.31 |
| 517624e8 | 29.38, 28.80, 29.10 | 52.93, 51.65, 51.30 |

The median was 0.3 to 1.0 ms slower in each pair. The first run's host was busy, and in the other two pairs the p99 was 2 and 3 ms slower.

The short shift was timed once more after the last fixes on a message's path, with no violation and nothing unfinished. The median was higher in each pair, by 0.2 to 0.7 ms.

| Commit | Delivery p50, ms | p99, ms |
|---|---|---|
| 4290f3d3 | 28.56, 28.42, 28.45 | 53.12, 50.34, 51.30 |
| 2968b38b | 29.30, 28.59, 28.99 | 53.22, 50.34, 50.14 |

`incident.json` at a tenth ran in the same way, also with no violation and nothing unfinished.

| Commit | Delivery p50, ms | p99, ms |
|---|---|---|
| 4290f3d3 | 92.67, 72.90, 74.24 | 800.26, 318.72, 337.66 |
| 30871c98 | 80.51, 77.89, 76.80 | 395.26, 394.24, 363.78 |

The first run's host was busy. In the other two pairs the median rose by 3 and 5 ms, and the p99 by 26 and 76. The likely reason is that a removal is now lodged with the witnesses before its receipt, which was not timed by itself.

Later, each run was `incident.json` and then `hot-churn.json`, both at a tenth. None had a violation, or left anything unfinished.

| Commit | Incident p50, ms | p99 | Churn p50 | p99 |
|---|---|---|---|---|
| 4290f3d3 | 79.55, 78.78, 72.58 | 527.36, 567.81, 367.10 | 113.09, 110.78, 108.48 | 356.35, 344.58, 349.18 |
| f04a1c79 | 79.36, 77.06, 85.12 | 437.25, 370.69, 552.45 | 114.88, 115.33, 113.66 | 383.23, 348.42, 366.08 |

The incident's figures overlap. Churn was slower in each pair: by 2 to 5 ms at the median, and 4 to 27 ms at p99.

An earlier run of the incident, at 0.03 beside a whole suite of tests, had its generator 10 s late. It lost nothing, but left 46 changes of members and 184 sends unfinished, and was not followed to its end.

Two larger runs on f04a1c79 were spoiled, since their machine was at a load of 140 to 240 and the generator ran one to one and a half minutes late. Both were at a twentieth: `shift-change.json` with three sites and one cut off, and `short-shift.json` as browsers.
Neither lost, doubled or moved a saved message. But they left 65 and 82 changes of members unfinished, and 194 and 4 deliveries missing on devices that "thought themselves up to date". They were not followed to their ends, so they show nothing about waits. Both were [run again](large-runs-on-one-machine.md).

Browsers, buckets, calls and HL7 were not timed.
