# Where a witness's cores go

**The targets are missed by far:** 0.25 cores at a tenth of the hospital, and 2.5 for all of it. A fifth takes 1.8 to 1.9. [Earlier](witness-waits-and-cores.md) profiles were flat, and but for the first three changes below, so were these.

## The parts

Cores for `short-shift.json` at a fifth, with three witnesses, three runs each in turn on an idle 32-core machine. The newer build has the change to lodgements, and [that to take-overs](losing-a-witness.md).

| | `81045b92` | Newer | Floor, computed |
|---|---|---|---|
| The serving owner | 0.48, 0.42, 0.41 | 0.43, 0.40, 0.41 | 0.06: 8,000 heads' hashes and table, and 600 signatures |
| The second owner | 0.36, 0.30, 0.30 | 0.31, 0.29, 0.30 | 0.06 |
| Devices' sockets | 0.54, 0.51, 0.50 | 0.51, 0.49, 0.50 | 0.19: the kernel and TLS, for 6,000 writes and 13,000 reads |
| Lodgements | 0.27, 0.26, 0.26 | **0.18, 0.18, 0.19** | 0.09: 460 syncs, reads and writes |
| Commits and flushes | 0.34, 0.23, 0.22 | 0.25, 0.23, 0.26 | 0.03 |
| The collector | 0.11, 0.16, 0.12 | 0.13, 0.12, 0.12 | 0 |
| All, with the compiler | 2.22, 1.98, 1.92 | 1.93, 1.83, 1.88 | **0.43** |

So the target is about the floor of a design with two owners, two synced words for each batch, and a pledge for each message. It could be met only by giving one of those up, or with nothing else costing anything.

## What changed

**Lodgements.** Each word went from the thread that read it to one that synced it, and back. Now one thread does it all, and words that arrive together share a sync (`JointWords`).
That saved 0.08 cores, and the median wait for witnesses fell from the bucket that ends at 3 ms to the one at 2. We had expected half of the cost to go, but a thread that wakes 150 times a second runs on cold caches.
Direct I/O saved nothing beyond the noise in a loop.

**The collector.** In the whole hospital, on starved virtual machines, nine witnesses took 10.5 cores, and the two that we looked at spent 29% of theirs in Shenandoah. It traces all that lives in every cycle, so its cost is the rate of garbage times the number of devices.
Witnesses now use G1. In one run at a tenth on a shared machine it took 0.014 cores of 0.88, and paused for 18 to 30 ms every 7 to 20 s at the peak, and for up to 63 while the witness was being filled. The p99 of the wait for witnesses was in the bucket that ends at 10 ms, where 7.5 or 10 is usual.
A node asks the third of its panel after 5 ms. **With one witness down, or only one in all, receipts wait out the pause.** It was not timed in turn with Shenandoah.
Side by side in one run of a third of the health system, the owners that we looked at spent 0.02 to 0.3 cores in G1, and 0.4 to 0.7 in Shenandoah. With a site cut off, lodgements there waited up to 250 ms, perhaps for G1's pauses.
So its goal for a pause is now 30 ms, which has not been timed.

**Witnesses outside a panel** got ten synced words and ten pings a second from every store, which is 1,600 of each for 9 stores and 18 witnesses. They now get one. This was not timed by itself.
Twelve witnesses with four shards still took 2.5 cores at a tenth, where three with one shard had taken 1.1 (one run each, profiled, on a shared machine). The compiler was 0.4 of that, and lodgements 0.44. **Run as few as the devices' sockets allow.**

Too small to time: an owner hashes nothing for a pledge and seldom reads the disk for one, and a device forgets pledges that have landed.

## Not built

Shares are of the witnesses' profile at a tenth.

| Idea | Share | Why not |
|---|---|---|
| The second owner keeps the first's records unjudged, beside its own | 9% | Twice the memory, and proofs from devices after each take-over |
| Pledges stay at the device's own witness until it leaves | 5% | One crash would lose them |
| Pledges go in the table, and not RocksDB | 3 to 9% | They would reach RocksDB when shelved, and copies need them by conversation |
| Members of a ward hold a fresh head back while its sender reports | 3% | It takes 0.4 s of the 15 |
| Receipts are checked only when asked for | 8% | A forged head could push out a true one |

With every page open, witnesses took 1.42 cores in place of 1.11 (one run each, of different builds), half of it for answering questions. On devices the exchange is 9 to 12% of the generator, and no part of that is over a fifth.

## Beside 0.4.0

One profile of each, at a tenth with three witnesses, while allocations were sampled too. They took 1.52 cores and 1.06. The figures are thousands of samples, and the parts overlap.

| | 0.4.0 | Now |
|---|---|---|
| All | 21.2 | 30.7 |
| The serving owner's thread | 8.2 | 9.2 |
| The second owner's | | 4.7 |
| Devices' sockets | 7.3 | 10.2 |
| Checking signatures | 0.3 | 1.7 |
| Decoding and encoding conversations | 0.8 | 2.1 |
| The sampling of allocations itself | 1.3 | 2.5 |

Half of the rise is the second owner, which judges each report again so that one bad witness cannot spoil the other. Nothing else that could go was over a fifteenth, and nothing was changed.

## A feed that fell behind

With 18 witnesses on virtual machines, owners dropped their feeds to second owners with "the other witness reads too slowly", six times in the four logs that we read. Each drop costs a new pass over the partitions.
The likely cause, from reading: an owner reads 2 MiB from each link for each commit. The first has 18 links, and the second gets all of that over one. A feed may now bring 16 MiB (`OwnerThreadTest`). **That has not been run at that size.**
