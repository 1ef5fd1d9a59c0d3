# A listener never heard of a join's backlog after a restart

**Found by** an independent check by a model. A new device met a ward of 3,000 messages while nobody with the key was online, and was closed cleanly.
When it was opened again, its listener got 953 messages, no `onGap`, and then `onCaughtUp`. `follow`, `read` and `pipe` keep their own positions, and lost nothing.

**Cause.** A join moves what the store counts as shown to the checkpoint. That listeners were still owed the entries before it was kept only in memory (`JoinBacklog`).
Closing the device while those were being fetched lost them too.

**Fix.** The first index that is owed is stored until the backlog has been told, and the next process goes on from there. It goes into the note that already holds this for a restored ward's successors (`HeldNews`), so no format changes.
A backlog also does not begin while the device has no key, so that a run without the listener cannot use up the gap.

**Test.** `ReopenedListenerTest`. All three cases failed before.

**Not done.** We did not work out what is owed from the lack of a key alone. That would repeat changes of members, and miss a close during the fetch.

**Cost.** A few small writes for each join. A command that ends before the backlog has come leaves the fetch to the next, where it used to be dropped.
