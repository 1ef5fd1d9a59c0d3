# A RocksDB manifest that was cut short opened as healthy

**Found by** an independent check by a model. With the tail of `MANIFEST` cut off, the node led again, and saved files were gone from it and from every replica refilled from it.

**Cause.** RocksDB takes a cut manifest for a torn write, and forgets the files of its last flushes. Its write-ahead log still brought the newest position, so nothing looked missing.

**Fix.** `SyncTrail`: each sync adds its number to both column families and deletes the one before. Any lost run of syncs leaves a stale number, or takes the origin away. A store in that state does not open,
and is rebuilt from its snapshot and log. This rests on no setting of RocksDB, and also catches a zeroed page of its logs.

**Test.** `ChainStoreTest.aStoreWhoseManifestLostItsTailDoesNotOpen`.

**A wrong first try** let the first sync's number serve as the origin. The test showed that a loss which began at the second sync then left no trace.

**Cost.** Four small writes in each sync, four times a second. Stores of earlier releases gain the trail at their first sync.
