# A saved founding was called refused, and the device then stopped at every start

**Found by.** An independent check by a model, on real processes.

**How it showed.** A device founded a ward with a first message, and was suspended before the receipt. Others posted 2,200 entries. On resuming it called both refused, although they had been read, and every later command on its folder failed.

**Cause.** It joined at a checkpoint, so it never met its own entries: `Join` gave way only for sends from an earlier process. The founding was sealed again and refused. Forgetting the view left its entries in SQLite, under a number that the next view took.

**Fix.** A device reads from the start if it has entries before the checkpoint and a pending send that has left. Forgetting a view deletes its entries, and opening a store deletes those that an earlier release left.

**Test.** `JoinTest.aFounderWhoseReceiptWasLostFindsItsSendsFarBackInTheChain`, and `SqliteStoreTest.entriesThatOutlivedTheirViewBelongToNoLaterOne`.

**Cost.** Such a founder reads the whole chain. Opening a store takes one more indexed query.
