# Everyone reconnects

**The question.** When nine devices in ten return within a second, are all back in 60 s, and do the others keep a p99 of 500 ms? The queues that matter grow with shards times gateways, and one machine holds neither that many servers nor their sockets.
A third of the health system is the smallest size at which a cut showed such a queue.

Each run is `health-storm.json --scale 0.33 --sites 12,22,30 --history-cap 2000 --no-rehearsal` on [90 busy virtual machines](a-third-with-a-cut.md). About 178,000 devices return at 27 s.

## The first run failed

At `a26bf616` the median device caught up in 11.6 s, but 8,470 never did, and 103,949 sends were unsaved when the run stopped waiting. Nothing saved was lost. The generator ran 46 s late at p99.

From 27 to 29 s it was 5 s late, although its busiest loop used under a third of a core and the relay was idle too. So the loops were blocked, not full. The [browsers' collapse](the-whole-hospital-again.md#as-browsers) had the same mark.

`HostLookup` started a thread for each dial by name, and Java holds the starter until the system has run the new thread. No local run met that, because `bench` turns `localhost` into an address.
Dials of one server now share a lookup, on a reused thread. On an overloaded machine, 2,000 dials held their caller for 2,324, 3,381 and 3,290 ms before, and for 396, 380 and 350 after.

**The next question** is whether that was the cause, which only the same run can say.

## The second finished

At `98642eb7` all 2,673,683 messages were saved and shown, with no violation. It also had [syncs that give way to sends](what-a-cut-still-costs.md), so the gains are not split. The hosts were busier: the warm-up's p50 was 98 ms, against 70.

| | First | Second | Target |
|---|---|---|---|
| Devices that stayed connected: delivery p99 | Never | 463 ms | 500 |
| Caught up: the median, and the last | 11.6 s, and never | 18.5 and 59.5 s | 60 s |
| Each second's p99 is under 500 ms again after | Never | 24 s | |
| The generator ran late by, p99 | 46 s | 2.2 s | |

The median got worse, since most syncs now waited over 10 s at their gateway. This is one run, at a third of the size that the target names.
