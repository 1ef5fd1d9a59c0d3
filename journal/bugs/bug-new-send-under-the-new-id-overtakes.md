# A send under a ward's new id overtook one under its old id

**Found by.** An independent check by a model, on real processes.

**How it showed.** Cleo was added after a restore. In an outage, before her device had fetched the ward, she wrote "give 5 mg" under its old id and then "STOP" under its new one. They landed in the other order. With sends under both ids in turn, the old id's all went first.

**Cause.** Each part has an outbox. A note said where in the successor's the moving sends belonged. It was written only if the device already knew that the one followed the other, and it named one place for them all.

**Fix.** Every store already keeps its sends in one order across conversations. A move now reads that, for the part and any that may follow it, and queues them again in it (`WardsQueue`). The note has gone.

**Tests.** `OrderAcrossIdsTest`, of which four cases were seen to fail, and `SqliteStoreTest`.

**Cost.** A move writes the successor's waiting sends again too. Sending reads and writes one note fewer. Sends that an earlier release had moved once, and that wait for a second move at the upgrade, count as queued at that move.
