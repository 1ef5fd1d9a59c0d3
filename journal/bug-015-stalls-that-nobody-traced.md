# Stalls that nobody traced

**Found by** [fault runs](fault-runs.md) on separate machines: 5.6 s during a refill, [21 s](slow-nodes.md#on-separate-machines) while devices left a slow node, 31 s in a browser, and 119 s over several power cuts.
**Not fixed.** Long waits came back, and those that we traced were sums of outages. The first records are gone, so that is a likely cause of the longest and no proof.

```sh
./chainmail chaos --seed 1500 --seconds 150 --keep --faults KILL_ALL    # and DELAY, and OLD_DISK,WIPED_DISK,REPLACE
```

One run of each, on `ad38fa36`, with eight cores of a machine that was badly overloaded. So the times are long, and say nothing of a quiet one. Every rule was kept.

| Faults | Longest wait | What the record shows |
|---|---|---|
| Old, wiped and replaced disks | 67 s | It spans three faults that each left no majority, and so no receipts for 16, 23 and 18 s. Between them the device saved its earlier sends, in order. It is a feed, and had hundreds waiting |
| Power cuts | 26 s, and 155 s for a send whose device was restarted too | There were 30 cuts in 155 s, and the shards mostly served for under 2 s between two. After the last, receipts resumed in 10 to 13 s, and the backlog was gone in 26 |
| A node's traffic delayed | 8.5 s | It began as its device was opened, on a node that was delayed by 390 ms for 6.6 s, and was saved 2 s after that ended |

The gaps in receipts of over 2.5 s began with a fault, or came after the workload had ended. So no pause came from a refill alone, as in the [last attempt](fault-runs.md#how-long-it-took).
`chaos` delays a node for seconds only, and has too few devices to load the one that takes over. The 21 s case is therefore not explained, and nor is the browser's, which was not tried.

**No test,** since nothing that was seen is a wrong behaviour that a test could name.
