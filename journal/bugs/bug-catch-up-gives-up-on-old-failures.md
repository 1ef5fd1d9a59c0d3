# A catch-up gave up because of failures from before it began

**Found by** the simulation, in seeds 8006170 and 9001505 of 0.4.0. A catch-up that began after the relay had stopped lying ended without entries that were saved before it.

**The wrong guess** was that [further alarms had stopped it](bug-new-seeds-that-still-fail.md), as they may. The trace of 9001505 on 0.4.0 shows none. The relay answered the read honestly, and the catch-up ended in that very step.

**Cause.** A device stops waiting for a gap after four failures to close it, and only a verified entry cleared that count. The honest answer held an erased entry, which the device can accept only after it has read ahead to the order.
So nothing had failed and nothing was accepted, and the old count ended the wait. An answer that calls for a join or for older history had the same flaw.

**Fix.** When a fresh question is answered, the gap counts as closing again until something fails anew (`Gap.stuck`). Clearing the count instead would have made every read under a lasting lie fail four times, and change nodes.

**Test.** `CatchUpTest` catches up after each kind of lie, with and without an erasure. Three of its 18 cases failed without the fix. 8006170 was not traced again.

**The same mistake elsewhere.** The whole device's `catchUp` asks nothing, so it ended at once over a conversation that had been given up. Whoever begins to wait now has each of those tried once more, within about 100 ms.
Three of nine further cases failed without that. A first form of them, which called `refresh`, passed either way, and why was not found.

**Cost.** Under a lasting lie, a catch-up can take one more request to end.
