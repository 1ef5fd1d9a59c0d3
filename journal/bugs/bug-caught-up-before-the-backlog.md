# A listener was told `onCaughtUp` before a join's backlog

**Found by** a [starved run](../large-runs-on-one-machine.md#devices-that-thought-themselves-up-to-date) of the benchmark. A newcomer's listener was given a ward's messages 1.4 s after `onCaughtUp`, though they had been saved before.

**Cause.** After a join, readers get the newest entries at once, and listeners wait until the older ones have been fetched. `Readiness` looked only at the readers' side.
With those pages held back, a listener had heard none of 2,400 messages when it was told that the device had caught up.

**Fix.** `onCaughtUp` also waits for that backlog, or for `onGap` if the relay does not supply it, and for a successor's news that is held behind an earlier part.
It does not wait for a conversation's first key, which may never come. That conversation's status says so.

`catchUp()` is unchanged. It promises that reads are complete, and a read fetches what it lacks. `pipe` and `read --follow` read by position, and neither they, the page nor `hl7` use `onCaughtUp`.

**Test.** `CaughtUpListenerTest`. Three of its four cases failed before. The fourth guards the wait's end. The wait behind an earlier part has no test of its own.

**Not shown.** The starved run was not repeated, so a late first key is not ruled out as its cause.

**Cost.** After a join, `onCaughtUp` comes later by the time that it takes to fetch up to 10,000 entries of each conversation.
