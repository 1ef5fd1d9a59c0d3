# One bad bit in its log made a device forget all that followed, in silence

**Found by** reading, after [the same fault in the witness](bug-witness-forgets-after-a-bad-bit.md).

**Cause.** After a crash SQLite replays its log up to the first bad frame, and reports nothing. Messages that waited to be sent were gone, and one that had been cancelled could be sent.

**Fix.** Each commit that changes anything counts itself in the store, and then in `device.db.commits` (`CommitCount`). A store that holds fewer than that file says is damaged. It is set aside like any other, with a notice.

| Option | |
|---|---|
| Look for good frames after the bad one | It needs our own reader of SQLite's log, and misses a log that has lost its end |
| A file's name, as the witness has it | Several processes share a store, and would not know the present name |
| Sync the count with each commit | A second sync before every send |
| **Overwrite 12 bytes, and sync them a second later on another thread** | Chosen |
| Keep the store, and only give a notice | Half a log, replayed over a checkpoint, can leave pages of different ages |

The count is bound to the file's identity, so a copy that was taken while the device ran is treated as a copy, as before. An earlier release ignores the table and the file.

**Later.** If the power failed within a second of a commit, damage to that commit passed for a torn write. So a commit that holds an unsaved send now syncs the count at once, which is a second sync for each send. The test checks that sync, and cuts no power.

**Cost.** One more page in the log for each commit. It was not timed.

**Test.** `DeviceFolderTest`. Its four cases of damage failed before the fix.
