# One bad bit made a witness forget all that followed, in silence

**Found by** an independent check by a model, on real processes: a bit flipped in the middle of the witness's RocksDB log.

**Cause.** RocksDB drops its log from the first bad record on, and opens without an error. The witness then cut its sound table back to match.

**Options.** RocksDB's stricter modes refuse a log that a plain power cut has torn, and none notices a log that lost its end at a record's edge. Only the writer knows what it had synced.

**Fix.** `SyncedCommits` keeps that number in the name of an empty file, renamed after each sync. It needs no sync of its own, since an older name is still true. The witness also gets the relay's `SyncTrail`, for losses in the middle.
A store that fails either is set aside before its table is cut. Every commit is now synced, which costs a second sync in each batch of 80 ms.

**A wrong first try** synced every 16th commit and at a stop. The real witness stops without closing its store, so the script still showed the loss.

**Test.** `DamagedHeadsTest`.

## The other logs

| Log | Damage in the middle |
|---|---|
| A replica's RocksDB | It also goes back to before the bad record, and that loses nothing: its position goes back with it, and the replicated log is applied again |
| `RecordLog` | Its end is stored elsewhere, so any fault before that is damage |
| `RaftSegment` | Damage if a later batch follows. Damage to the last batch passes for a torn write, and every start asks the other replicas and the witnesses what it may have lost |
| `DirectoryLog` | The authority refuses it. A mirror fetches it again |
| A device's SQLite log | SQLite drops what follows, in silence. [Fixed in the same way](bug-device-forgets-after-a-bad-bit.md) |
