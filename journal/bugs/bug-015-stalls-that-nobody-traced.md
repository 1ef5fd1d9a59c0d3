# Stalls that nobody traced

**Found by** [fault runs](../fault-runs.md) on separate machines: 5.6 s during a refill, [21 s](../slow-nodes.md#on-separate-machines) while devices left a slow node, 31 s in a browser, and 119 s over several power cuts.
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

The gaps in receipts of over 2.5 s began with a fault, or came after the workload had ended. So no pause came from a refill alone, as in the [last attempt](../fault-runs.md#how-long-it-took).
`chaos` delays a node for seconds only, and has too few devices to load the one that takes over. The 21 s case is therefore not explained, and nor is the browser's, which was not tried.

**No test,** since nothing that was seen is a wrong behaviour that a test could name.

## Later: the gateways say what sends wait for

The same seed and faults, with three witnesses, on an overloaded machine. Every promise was kept. The shares are of all the time for which the three nodes logged [late sends](../../docs/replication.md#what-sends-wait-for).

| Faults | Longest wait | Longest pause that a node logged | Causes |
|---|---|---|---|
| Old, wiped and replaced disks, 100 s | 21 s | 19.6 s, after the first second | A restarted replica 62%, no majority 23%, no leader 15% |
| Power cuts, 100 s | 13 s | 15.7 s | No leader 41%, a restarted replica 39%, no majority 15% |
| The same on a less busy machine, with over twice the cuts | 23 s | 1.6 s | No leader 84% |
| A node's traffic delayed, 60 s | 6.3 s | 2.1 s | Queues or the network 92% |

So the first two are explained. In the third the device had no connection, and a node that is not running logs nothing. In the last, 3 s are not accounted for.
In two of four mixed runs across sites a send waited a minute. The one that we read was a feed's: it queued 50 messages a second through three outages, and got two or three receipts a second between them.
A device does not yet say what its own queue waits for, and the browser's 31 s is still untried.
