# Lodging beside a crowd of devices

## The problem

Nothing that devices do should delay a lodgement: while a lost witness's devices dial the others, its p99 should at most double. [That had never been measured.](early-words.md#not-done-a-crowd-of-devices)
Witnesses also took far more cores than their target, and were charged 406 MB of writes a second.

## What it is now

**The aim is narrowly missed with G1, and met with either concurrent collector.** `cut-site.json` ran with half its conversations, 2,000 messages a second and `--light`, in one site. Three witnesses had two cores each, and one was killed at 25 s.
Two clusters shared an idle 32-core machine, three times in turn, and the leader logged each word's wait. Each cell is its p99 in ms: calm, in the 3 s after the kill, and in the 10 s after it.

| | Round 1 | 2 | 3 | Witness cores in round 3 |
|---|---|---|---|---|
| Before (`91077ed6`) | 22; 23; 23, spoiled | 46; 30; 33, spoiled | 7.6; 25; 22 | 1.50 |
| **Now** | 16; 32; 23, spoiled | 7.8; 18; 15 | 7.1; 12; 16 | 1.50 |
| With Shenandoah | 21; 16; 15, spoiled | 32; 35; 26, spoiled | 6.6; 9.5; 9.6 | 1.56 |
| With ZGC | 17; 9.0; 9.8, spoiled | 7.9; 8.7; 8.7 | 7.3; 12; 10 | 1.65 |

In the spoiled runs the generator ran seconds late. In round 3 words fell from 217 a second to 172, and lodgements' threads from 0.23 cores to 0.21. While the witness was lost, those waited 0.14 s a second for a core, where they had waited 0.31.

## What a lodgement waited for

| Cause | How we knew | Now |
|---|---|---|
| **A core** | With a site cut off at a ninth of the health system, the keeper's thread waited 4.9 times as long as it ran | It runs at nice -19 (`Precedence`). At a third it waited 2.5 times as long. Those are different runs and machines |
| **A removal's file.** It was created and synced on that thread | 5% of the thread's samples, and two syncs each | Another thread does it, beside the word's own sync |
| **A compaction,** which synced a whole file at its end | In a loop beside a writer of 256 MB files, small syncs had a p99 of 12, 61 and 41 ms | Files are written out a megabyte at a time: 3, 7 and 6 ms, where no writer gave 2, 6 and 6 |
| **A spare word's sync** | 40 of about 200 words a second told only of a commit | A shard that has been busy for a second lodges none |
| **G1's pauses** | 10 to 35 ms, and up to 69, every few seconds. With one of a panel lost, nobody else can be asked | [Still there](#a-process-or-another-collector) |

Lowering the devices' threads would need no right, but would starve them on a host that other programs fill, and forks have 15 s.
In a loop beside five busy threads on two cores, a waking thread's p99 was 3.5 and 9 ms. A lead of 5 or 10 gave 5.3 and 2.4, and one of 19 gave 0.09. Linux's short time slices gave nothing alone. These are single runs on a shared machine.
Nice ranks threads only within their control group or session, so it may do nothing against other programs, such as the virtual machines' tunnel. That is our guess for what remains.

**There is no second crossing with a site cut off,** though receipts waited 26 to 43 ms after their commit on a round trip of 22. At a light load a word took 26 ms in all. The rest was witnesses with no idle time.
Only a change of members crosses again, since it holds a receipt and so cannot be lodged early. Later receipts wait behind it. Seven a second of 30 ms each hold up a fifth of them (computed).

## A process, or another collector

Three witnesses carried a tenth of the hospital side by side with no relay (`WitnessLoad`), each under another collector with 2 GB, once, on a shared machine.

| Collector | Cores of owner, sockets, commits and collector | Pauses over 1 ms in 34 s |
|---|---|---|
| G1 | 0.21 | Four, of 10 to 22 ms |
| Shenandoah | 0.25 | None |
| ZGC | 0.25 | None |

Beside a crowd, above, they cost 4 and 10% more. But Shenandoah [cost far more](witness-at-scale.md) with a large table, and ZGC [has done badly](shift-change.md#from-44-cores-to-30) on virtual machines. So G1 stays until one of them has been run at full size.

A keeper's own process would have neither the pauses nor that cost, and could have its own control group. **It was not built, and so not timed.** With no new port, the witness would pass it a node's socket before TLS, by the hello.
It would also need a way for nodes of 0.6.0 and for systems without epoll, word of revocations and the level, and a life that ends with the witness's in every test that kills or freezes one.

## A removal's dial

Changes of members took 13 s at p99 in that cut. The lost site's 22,000 devices came within 5 s to four witnesses, which shook 450 hands a second each. Some 4,000 sockets waited at each, in the kernel's queue, and devices that waited dialled more.

| Option | Verdict |
|---|---|
| Have the crowd leave more slowly | It would flag forks later also on machines that can take it |
| Cheaper handshakes | TLS is 40% and signatures 15%, and nothing else stands out. Half the cost is still a queue of seconds |
| The newest first | A dial is served at once with a chance of about a third, and otherwise last (computed). It helps browsers, and spends nothing on those that have hung up |
| **That, and a mark in the hello** | Chosen (`HelloStack`). An offered ALPN protocol can be seen before any cryptography, and older servers ignore it. Anyone can set it, and gains only a place |

3,000 dials in 3 s met one thread that slept 2 ms for each, three times in turn. One in a hundred was urgent. Those took 47 to 51 ms at the median and 82 at most, against 3.2 to 4.7 s and 8.0. All were in after 9 s, as before.
In a first, cold run with the stack, 393 of the oldest reached the 10 s limit, after which a device dials again. **A browser cannot set the mark,** and a removal's p99 has not been timed on many machines since.

## Coming back

We had guessed that returning owners' copies were not paced. They were, at 512 KB a batch. The profiles of that ninth showed something else: **both second owners were being copied to all through the run, from before its start.** That was 40 to 50% of the owners' calm work.
The set-up had presumably outrun the feed, which is dropped at 64 MB. So the owner that took over could translate no bookmark and listed every device in full, and the heal began the copy again. Earlier figures for witnesses' cores at full size may hold such a copy too.

- The set-up now waits for both owners. In the next run, at a third, three profiled witnesses had no sample of a copy before the cut.
- A copy looked at every conversation, and sent each that had changed by the time that it got there, though later changes had been passed on already. It now takes just those that `RecentChanges` held when it began, and searches only if that does not reach back far enough. After that third's heal, copies were under a tenth of those owners' samples, where they had been a quarter to two fifths.
- It takes a turn every 70 ms, where it took one in every urgent batch.

## Cost

**The targets of 3 cores for the hospital and 0.5 for calm noisy hosts are missed.** At a third of the health system, 18 witnesses took 13.0 cores with no copy running: owners 4.7, sockets 3.5, lodgements 1.3, commits and RocksDB 1.3, and G1 0.9.

| Change | Its share before, by profiles on virtual machines |
|---|---|
| Nodes send words unmasked | A quarter of a leader's thread for witnesses, and up to 8% of the keeper's |
| The keeper's files stay open | 8% of the keeper's thread |
| No spare words on a busy shard | A fifth of the words |

None was timed by itself. What is left is flat: no part of an owner is over 15% of it, and the largest are loading records, checking receipts and storing records. No place allocates over 4% of the garbage.
A word still costs a wake-up, a sync and an answer at two witnesses, so only fewer proposals would make lodgements much cheaper.

## Bytes that were never written

The kernel's block events were counted for 1,000 synced appends of 9 KB, twice or more each.

| The file was zeroed | Charged to the process | Sent to the disk |
|---|---|---|
| A megabyte at a time | 890 MB | 23 MB |
| 16 KB at a time | 35 | 23, and once 32 |
| **A page at a time** | 23 | 23 |

So it was only accounting. A store's log and the keeper's journal are now zeroed in pages. Side by side, stores' logs were then charged 124 MB where they had been charged 2,630.

**Zeroing was not the witnesses' cause.** In round 3 above they were still charged 57 MB a second, against 93. Any large first write does the same: after writes of 256 KB, those of 8 KB were charged 32 times over.
So the journal now also writes in pages wherever it is new. That has not been measured in a cluster.
