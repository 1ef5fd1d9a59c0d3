# The witness on the relay's parts

## The problem

At full size witnesses took 4.9 to 5.6 cores, against a target of 2 and a floor of 0.9. The busiest owner's thread took 0.85 of a core, and one thread did all handshakes.
[The last entry](witness-cost.md) found a flat profile, and guessed that the relay's design would reach the target. **It does not: it saves about a tenth.**

## What was built

| Before | Now |
|---|---|
| Each head went through RocksDB's log, memtable and files, and into two caches | It is changed in `SavedTable`, the relay's table with its log. RocksDB keeps rosters, removals, followers, certificates and lodged positions |
| A map and a ring of stored pages said when each conversation had changed | Each record starts with the time of its last change. A restart no longer forgets bookmarks that are over twenty minutes old |
| The owner kept an object for each device, and found it for each report | An errand names its user and device. The owner keeps only addresses |
| The sockets' thread read the other witnesses' links, and handed their frames over | The owner's thread reads them |
| The owner's thread wrote to the disk | Another thread commits one batch while the owner handles the next. Announcements still wait for their commit |
| Handshakes ran on the sockets' thread | They have two threads of their own |
| A busy sockets' thread slept for 10 ms, and wrote to links every 80 | 25 and 40 |

## The result

`749bfdab` and `ea38b7aa` ran in turn on a quiet machine of 32 cores. The workload was `brief-shift.json` with a peak of 35 s and no races or joins, and the options were
`--scale 0.25 --worker-threads 3 --history-cap 2000 --no-rehearsal`. That is 37,500 devices and 10,000 messages a second on three witnesses, of which one owns the only shard.
The threads' cores are from `/proc`, over 20 s of the peak. The host starved the first old run. The newer commit also has changes to the relay and the generator.

| Cores | Old | New |
|---|---|---|
| As `bench` reports them | 1.01, 0.88, 0.86 | 0.80, 0.81, 0.83 |
| **All threads but the compiler's** | **0.99, 0.86, 0.83** | **0.76, 0.77, 0.77** |
| Sockets | 0.45, 0.43, 0.43 | 0.35, 0.35, 0.35 |
| Handshakes | Among the sockets | 0.016 |
| The owner, which now reads its links too | 0.42, 0.36, 0.34 | 0.35, 0.36, 0.36 |
| Flushes, and now commits | 0.064, 0.037, 0.036 | 0.029 |
| The collector | 0.048, 0.024, 0.023 | 0.013 |
| The compiler | 0.03, 0.06, 0.06 | 0.06, 0.07, 0.09 |

**The owner's thread is no less busy.** The run is kind to the old store, because its 150,000 conversations fit the cache and RocksDB never compacted. How much that hides at full size was not measured.

## Each change by itself

The changes were not timed apart on a quiet machine. These are shares of the whole process in profiles of `WitnessLoad`, at scale 0.1 with two witnesses on a loaded machine, one run each.

| Change | Before | After |
|---|---|---|
| The table: finding, writing and flushing records | 16% | 9% |
| The collector, without the caches | 5.3% | 1.9% |
| Longer sleeps | 3.4% | 1.9% |
| Notices are encoded for bulletins once, when they arrive | 2.9% | 2.1% |
| No object for each device at the owner | | No gain that could be seen. It is less code |
| Records are read and written in place | 23 KB of garbage a message | 18 KB, in a loop that drove the owner alone. Its time did not differ beyond the noise |
| The thread that commits | | It saves nothing, but takes 0.03 cores and every wait for the disk off the owner's thread |
| Handshakes on their own threads | | They save nothing. No storm was timed |
| Not kept: a commit every 40 ms in place of 80 | 6% for commits | 10%, and no fewer reports |

## How far from the floor

The cores are four times those above, divided by the shares in the profiles, so they are computed. The virtual machines took half as much again for the old code.

| Cores at full size | What | Floor |
|---|---|---|
| 0.46 | The kernel: a write and most often a read for each device and round, and sleeping | Fixed by the 15 s |
| 0.24 | Their TLS records | Likewise |
| 0.17 | Netty's pipeline for each post | Near 0 |
| 0.21 | Links, at the devices' end | Grows with the 1 KB of a report |
| 0.32 | Parsing posts, making endorsements, filing notices and encoding bulletins | Near 0 |
| 0.44 | Checking receipts and proofs | About half is SHA-256 and Ed25519 |
| 0.26 | Decoding and encoding conversations | Near 0, if they were judged as bytes |
| 0.21 | The table, and copying it to its log | |
| 0.23 | Finding members' devices, and encoding notices | |
| 0.29 | The rest of the owner's thread, with its end of the links | |
| 0.23 | Commits, handshakes and the collector | |
| **3.1** | | **0.9** |

The first two rows and the cryptography already make up the floor. So 2 cores would need half of everything else to go, and no part of that is much over a tenth of the whole.

## What it costs

- **Memory.** A conversation takes 1.5 KB at its owner. The table has half of the heap, and what does not fit is paged to the disk.
- **A start loads the table.** A million records of 1,350 bytes took 1.7 s from the system's cache, on a loaded machine. In steady use the log is two to four times as large (computed).
- **An earlier release's store is converted as it opens.** That million took 12 s, after a first attempt had been killed part of the way through, and none was missing. Each device is then listed in full once.
- **Each message logs its whole record, and as much again is copied:** 36 MB a second at an owner of 13,000 messages a second (computed).

## Not built

- **Owning conversations by hash.** Devices of 0.2.0 work out a conversation's partition from its shard, so one dead witness would leave all of their conversations unconfirmed. Evidence and removals would
  also have to move between witnesses. It would save no cores, but it is the only way to unload the busiest thread, other than more shards.
- **A path from a process to itself.** Links are 7% of a lone witness, and a ninth of that is to itself among nine. It would be a second kind of link, with its own way of slowing a sender.
- **Judging reports as bytes.** We estimate a quarter of the owner's thread, for a second copy of the rules that compare heads.
- **Giving a user's devices turns close together,** so that the first posts for all. We computed a quarter fewer posts, or 4% of the witness, but every device would repeat the others' reports as soon as the witness lagged.
- **A cheaper exchange on devices.** `device.heads` was 7% of the generator's profile, and its largest part 1.7%.

## Wrong guesses

- **"RocksDB is a fifth, so the table saves a fifth."** A record is eight times the relay's step, and writing, syncing and copying it costs over half of what RocksDB did.
- **"An ask can be answered as it comes."** The answer then went ahead of the same post's change, and a removed member who returned was never told. `WitnessLinksTest` caught it before it was committed.
