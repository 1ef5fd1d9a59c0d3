# What the fixes after 0.5.0 cost

`short-shift.json` at a tenth, with every answer checked, ran on a fresh machine of 32 cores that did nothing else. The two commits took turns, with no warm-up. No run had a violation, or left anything unfinished.

| Commit | Delivery p50, ms | p99, ms |
|---|---|---|
| 4290f3d3, which is 0.5.0 | 29.14, 28.42, 28.40 | 54.27, 51.78, 50.40 |
| 06c46c5c: conditions on sends, ids, one reader, no receipt without a witness, lodged removals | 29.34, 28.74, 29.01 | 51.42, 50.37, 50.98 |

The median rose by 0.2 to 0.6 ms in each pair. The p99 is within the old range. Browsers, buckets, calls and HL7 were not timed.
