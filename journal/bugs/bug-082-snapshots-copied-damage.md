# A snapshot vouched for bytes that were already bad

**Found by** an independent check by a model, on real processes. One bit was flipped in the leader's newest file of entries. Two nodes were then given new disks in turn. Both copied the bad record,
and one read set all three replicas aside and closed the shard.

**Cause.** A snapshot's manifest took its checksums from whatever the files held at that moment. Neither end looked at the checksums that each record was written with.

**Fix.** `ShardMachine.checkSnapshot` opens the snapshot read-only, checks that no file or command is missing, and reads each new file by its own checksums: entries, the table, RocksDB's tables and its blob files.
It runs after the manifest's checksums are taken, so one or the other covers every moment. The receiver runs it too, since a snapshot of 0.3.0 may already vouch for damage, and then has the sender check its own.
A backup and a load run it as well. RocksDB cannot check a whole blob file, so `BlobFile` reads that layout.

**Tests.** `ChainStoreTest.aSnapshotOfAFileWithAFlippedBitFailsItsCheck` and `aSnapshotThatLacksAFileOrACommandFailsItsCheck`; `SnapshotStoreTest.bytesThatWereBadBeforeTheirManifestAreNeitherVouchedForNorInstalled`.

**A wrong first try** only opened the snapshot. A manifest that has lost its last record opens as an older, consistent store, so the position is compared too.

**Cost.** A new file is read twice at a snapshot, and a refill reads the whole shard twice more. Messages do not wait for either.
