# A send waited behind the fetch of a long history

**Found by** the simulation, in seeds 6006567, 5003634 and 5005558 of 0.3.0. Only the first was traced.

**Cause.** `Backfill` kept four pages of 1,024 entries on their way, 2 MB in all. The offer and the receipt queued behind them on the device's own link, once each. At 128 kbit/s that is longer than a send lives.

**Fix.** Pages start at 64 entries, and are sized by how long the last took, so that about a second's worth is on its way.

**Test.** `SendBehindHistoryTest`. Its first form passed without the fix, because a new device fetches old history unasked, and had finished before the test began to send.

**Cost.** A fast link needs four more round trips to reach full pages. A join's own fetch, and catching up on newer entries, are as they were, and can still hold up a send in another conversation.
