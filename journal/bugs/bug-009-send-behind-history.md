# A send waited behind the fetch of a long history

**Found by** the simulation, in seeds 6006567, 5003634 and 5005558 of 0.3.0. Only the first was traced.

**Cause.** `Backfill` kept four pages of 1,024 entries on their way, 2 MB in all. The offer and the receipt queued behind them on the device's own link, once each. At 128 kbit/s that is longer than a send lives.

**Fix.** Pages start at 64 entries, and are sized by how long the last took, so that about a second's worth is on its way.

**Test.** `SendBehindHistoryTest`. Its first form passed without the fix, because a new device fetches old history unasked, and had finished before the test began to send.

**Cost.** A fast link needs four more round trips to reach full pages. A join's own fetch, and catching up on newer entries, are as they were, and can still hold up a send in another conversation.

**A second round.** Those three seeds pass, though later changes of timing have redrawn them. Fresh seeds found two more waits of 5 to 10 s, both on new devices.

- In a busy ward each offer ran out behind that second's worth of pages (7002225). Only one page now travels while a send there awaits its answer. In three trials on the simulated clock a send took 0.85, 4.0 and 4.15 s before, and 0.45, 2.35 and 2.8 s after.
- A join of a closed part aimed at a head that only the witness knew, and failed six times before it read from the start (7001314, 7004625). Once the ward has gone on, one failure is enough.

`SendBehindHistoryTest` has a case for each, and both failed first. History loads more slowly while its reader is sending.
