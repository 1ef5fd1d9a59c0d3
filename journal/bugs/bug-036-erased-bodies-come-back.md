# Erased bodies were served again after a restore

**Found by.** A model that read the manual's limits. An independent check by a model then showed that an order in a successor, for an earlier part, was called done and kept by no witness.

**Cause.** Only a device that held the order could give it back, and that might be offline for good.

**Fix.** The witness keeps the furthest order of each kind. Before a device reads from a closed shard, `LostOrders` asks the witness about that part and its successors, and proves their orders to the shard, which erases again.

**Wrong guess.** Passing the order on once entries were found to be missing. The first device had the bodies by then.

**Tests.** `ReadingAfterRestoreTest.anErasedMessageIsNotServedAgain` and `anOrderForAnEarlierPartOutlastsASecondRestore`.

**Cost.** A device's first read of a closed part waits for the witness, for 3 s at most. An order for an earlier part settles only once the witness keeps it.

**Left.** The bodies are still served before `cluster resume`, since the shard obeys a lost order only with its notice, and while no witness answers.
Waiting longer would keep a ward's history from a new phone in the very outage in which it is needed.
