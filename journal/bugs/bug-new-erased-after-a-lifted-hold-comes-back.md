# A restore brought back what was erased after a lifted hold, or by a new admin

**Found by.** An independent check by a model, on real processes.

**How it showed.** After the backup a hold was lifted, or someone became an admin, and messages were then erased. After the restore the first device to return was served them.

**Cause.** The witness kept the order alone. The closed shard judged it by the backup, in which the hold stood or its author was no admin, and refused it.

**Fix.** A device gives the witness the order's grounds with it: the appointments that led to its author and to each keeper, and the newest lifting of a hold. The shard checks them as it does those of a member who holds the chain.
A proof named only the newest keeper, so a hold that an earlier one had lifted in a successor still bound the old part. It now names them all.

**Tests.** `ErasureAfterRestoreTest`. All six cases fail without the grounds. Two had passed at first because the simulated restore left closed shards alone, and so had `anOrderForAnEarlierPartOutlastsASecondRestore`. They now roll back every part.

**Cost.** One optional field in a report to the witness, of 64 KiB at most, with each order to erase.

**A device that joined at a checkpoint** lacks the entries before it, so it has the relay prove them before its order is called done (`JoinersGrounds`). Its roster gives the appointments' indexes.
Nothing gives that of a lifting. Reading back through a whole ward would cost every such order, so it reads on from the witness's newest hold, if there is one.
