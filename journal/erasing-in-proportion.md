# Erasing and revoking cost what they change

## The problem

Three acts cost as much as the whole store, which a benchmark of minutes never shows. On three nodes of 0.6.0, one node wrote:

| Act | Small store | Large store |
|---|---|---|
| Erasing a photo of 100 KB | 635 MB, with 300 MB of files | 3,021 MB, with 1,500 MB |
| Revoking a phone | 150 MB, with 250,000 wraps | 550 MB, with a million |
| What revoking two devices left for good | 320 files, for 5,000 conversations | 3,132 files, for 50,000 |

RocksDB drops a deleted value only when it compacts the file that holds it. For a value in a blob file that means all blob files, and a device's wraps lay under every conversation's key.
Erasing also needed 1.25 times the files' size free.

## Chunks and text

Chunks go to a `RecordLog`, like entries, and RocksDB keeps their addresses. An erasure marks an address, and one file is rewritten.
Files end at 32 MiB, where those of entries ended at 128 or later, so a message and its photo stay under 100 MB. Old files of entries are split in the background.

| Option | Why not |
|---|---|
| A file for each chunk | Three million files a year on each node, and every snapshot links them all |
| Overwriting in place, or punching holes | The cheapest, but snapshots and backups share these files and rely on their never changing |
| Smaller files | A TB is already 32,000 of them |
| Letting discarded drafts wait until they are worth a rewrite, as before | A draft that is sent again, or a chunk that has moved to a bucket, leaves a copy that a later erasure must find. Now every deletion marks its record, and the rest between passes makes the batches |

What stays: erasing years of one ward rewrites every file that holds one of its messages.

## Wraps

A phone's wraps are written over years, so in a plain log each would cost a file.

| Option | Why not |
|---|---|
| Encrypt each device's wraps under a key of its own, and erase only that | The first plan, and the cheapest. But no server may reach code that decrypts, `ModuleRulesTest` holds it to that, and that rule is worth more |
| A family in RocksDB, keyed by device | A compaction of one key takes about ten files on each level: 80 to 145 MB at 8 GB (computed). Files that small would also thrash the table cache |
| A plain log of small files | 1,000 wraps at 256 KB each is 250 MB, and there would be 40,000 files a year (computed) |
| **A log that sorts itself** | Chosen |

`GroupedLog` is a tree of shelves of 16 MiB. A full one passes its records to sixteen below it, by four more bits of the device's id. Records keep their addresses, so RocksDB never hears of a move.
A device is on four shelves at most, which is 64 MiB, until a shard holds 640 million wraps. Past that the cost is a 4,096th of them. A device that shares its twelve bits with a records keeper pays for the keeper's wraps too.
The price is that each wrap is written up to four times, and that reading one searches a file's directory. The device and the epoch are in RocksDB's key, so the record leaves them out.

A passing needs no journal of its own. The last of the sixteen is written last, so its end says whether the passing took place.

## Moving what was stored

Release 0.6.0 can be put back until level 4, and takes snapshots from newer nodes. So nothing changes below that level, and the old way of clearing stays for it.
After the rise each replica moves its chunks and wraps in batches, each saved with its place, and compacts the old tables once. Reads look in both.
That needs room for a second copy, as every erasure used to. Moving in the order of the blob files would not, but checkpoints share those files and would keep each alive.

## Datings

Copies that arrive together now share a file, with one sync, and eight files of a size become one. Each copy is listed by itself, so a damaged byte still loses only one.
The bytes are the same, about 170 for each of the user's conversations: a witness cannot know where a device wrote without trusting the nodes.
A RocksDB for them would have been less code, but one damaged manifest would lose them all.

## Measured

Bytes that one of three nodes wrote, by `/proc`, on a busy machine. Each figure is from one run, and includes about 1 MB of idle writing.

Both stores were written by the real 0.6.0, rolled to this release and raised to level 4, and one node was killed in the midst of its move. What was erased lay in the oldest, full files.

| | 90 MB of files, 9 MB of text, 100,000 wraps | Ten times as much |
|---|---|---|
| Erasing a message and its photo, twice | 47 and 35 MB | 59 and 61 MB |
| Revoking a phone with one wrap, twice | 1.1 and 1.0 MB | 1.0 and 1.2 MB |
| The move | Under 15 s | Two minutes, most of it for wraps |
| Chat's p99 during the move, with the kill, and afterwards | 184 and 95 ms | 105 and 40 ms |

A phone with a wrap in every hundredth record is measured only in `GroupedLogTest` and `RewritingCostTest`, with small files, at two sizes.
A leaver with two devices and 5,000 conversations left 14 files and 1.8 MB on a node, and with 50,000 it was 8 files and 9 MB, against 3,132 and 26. Both were counted after 30 s.
