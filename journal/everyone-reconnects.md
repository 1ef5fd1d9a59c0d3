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
