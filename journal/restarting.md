# A store that restarts

## The problem

After all servers lost power under load, receipts took [11 to 43 s](fault-runs.md#ten-machines-with-browsers-and-a-surge) to resume. At full
size, a store that was unplugged 20 s after another's restart [stalled a shard for 2 s](at-full-size.md#what-only-the-full-size-showed). A restarted store applied again all
that RocksDB had not flushed, up to 130,000 messages a shard (computed), on cold code and with a read from disk for each.

## Options

| Option | Why not, or why |
|---|---|
| Flush every 2 s | Ten times the files and more compaction, and each start would still replay on a cold cache. Not built |
| Only [make applying cheaper](prepared-runs.md) | The reads from a cold disk remain. Not measured alone |
| **RocksDB's own log, synced each second** | Recovery is native and reads in order, whatever the commands were. A kill loses nothing |

That log is the price: 2 µs of each apply on one machine, and 3 µs on virtual machines, where four fifths of it is the kernel
getting fresh pages. That is 0.35 of a core at the hospital's peak (computed). RocksDB can reuse those files, but erased bodies would then stay in them.

## The other causes

| Seen | Change |
|---|---|
| Records were loaded 200,000 every 5 s, starting 5 s late | One scan, at once |
| A replica said that it served once its log reached its floor | It is shown as catching up, and campaigns last, while it is a second behind |
| Catching up stayed paced until a lost voter's link was down | The pace ends once nothing has committed for a tick. Suspicion would not do, since it covers only links on which the peer sends requests |
| The first store to start won every election, and kept three shards for 30 s | A leader that is itself cold hands over at once |
| Loading a large state read 16 entries on average, while its shard waited | All but the largest are stored more often. The gain was not isolated |

## Measurements

`store-faults.json` with `--light --no-rehearsal`: three stores of 4 cores, three gateways and a witness, on virtual machines. *Before* is `4201a964`. Each figure
is one run, and each pair shared its machines. Both versions had seconds with a p99 of 0.4 to 3 s about every 15 s, with no fault. Their cause was not found, and they hide
whatever a store's absence or return adds.

| | Before | `e19fe5a3` | Before | `ca5ed987` |
|---|---|---|---|---|
| A store is killed: p99 of that second | 0.30 s | 0.29 s | 0.51 s | 0.65 s |
| Another is unplugged, 12 s after the first restarts | 1.0 s | 1.2 s | 3.4 s | 1.1 s |
| Power is cut: the longest that a shard saved nothing | 29.8 s | 8.4 s | | 10.2 s |
| From starting the stores until the last shard had a leader | 28 s | 6.0 s | | 6.8 s |

So the aim of 3 s is **missed**. Java takes 1.5 to 2 s to start, opening the logs and databases 1.3 to 2.7 s, and electing and replaying 1 to 3 s. The
machines were told to start 2 s after the cut. Saves then took 18 s or more to regain the offered rate, while every device synced against cold disks.

In both newer runs p99 rose when the unplugged store came back, to 0.46 and 1.3 s against 0.17 and 0.24. Those builds had raised the pace from 6 MiB a second to 16,
and stopped pacing whenever a commit was slow. It is now 10, and only a full stop counts. That has not been measured.

## The stall of 26 s

One local run of `chaos --seed 90003` had it, and its folder was not kept. That seed kills four nodes of five, starts one, waits for it to listen, and only then
starts the rest. So no shard has a majority for two starts of Java in a row. Two repeats on a busy machine stalled for 10 and 12 s. One on two cores
had the same 20 fault events as the original, and stalled for 45 s, of which 37 were those starts. The original's machine was heavily loaded, so that is the likely cause.

## A year of files

Each flush adds a file of entries, which compaction only moves, and often a blob file. A loop of tiny flushes, in memory, showed no failure, but costs that grow with the count.

| Files | Opening | A snapshot | A flush | Descriptors |
|---|---|---|---|---|
| 3,009 | 42 ms | 37 ms | 8 ms | 166 |
| 12,009 | 257 ms | 156 ms | 67 ms | 166 |
| 24,485 | 737 ms | 374 ms | 107 ms | 166 |

A shard of 2 TB would have about 90,000 (computed). Past 128 small ones, the oldest are now merged into files of 512 MiB. That copies each entry once more, and a
benchmark of a few minutes ends before it begins. Blob files are merged when that costs under 4 MiB for each, so a shard with many attachments keeps about one for each flush.
