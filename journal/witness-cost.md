# What the witness costs

## The problem

At shift change ten witness processes took 8.0 cores, against a target of 6: 200 µs a message.

A small `bench` run could not show why. At `--scale 0.03` on three cores the relay fell behind, half of the
witness's time went to the compiler, and each process was near the rate below which it takes on old heads
and second signatures. So `WitnessLoad` ([Benchmarking](load-generator.md#the-witness-alone)) drives
two real witnesses with a tenth of the hospital's real head exchange, and no relay. It gave 189 µs a message.

No item in that profile was large, and most were cache misses: a session, a docket or a skip list's node
that was last touched seconds ago.

| Share | What |
|---|---|
| 20% | RocksDB's reads and writes, half of it in the memtable's skip list |
| 14% | Finding each member's devices, and putting the notice in each session's map |
| 9% | Writing bulletins to sockets |
| 6% | Decoding and encoding dockets |
| 5% | Checking receipts. One process holds a shard, and so checks a batch's signature, once |
| 6% | Compiler and collector |

## What changed

| Cost | Design without it |
|---|---|
| A session is touched for each notice | Notices go to one tray for each of a round's 100 turns, and are sorted when the turn comes |
| Each member's name is looked up for each head | A docket keeps its audience as 64-bit keys |
| Members who post the same head before they hear of each other: 1.65 reports a message | A user's devices get turns far apart (1.4). While busy, such a post is dropped, where it used to be stored and announced for its signature. The last 2,048 dockets stay decoded |
| A late post of an older head makes everyone prove it | A docket remembers the last 8 heads that were proved prefixes |
| The skip list | A hashed memtable. It needs keys with a prefix of one length, so users' lists are re-filed under a digest. Sorting moves to the flush, which takes back half the gain |
| A wake-up for each post and frame | A busy sockets thread naps for 10 ms, and the ledger takes all links' frames at once |
| A notice crosses a link for each device | A user's devices prefer one process |
| A device whose lag timer fires posts all its heads, out of turn | Between bulletins it posts only those that lag or are asked about |

## Results

`WitnessLoad` with shift change at scale 0.1, without races, joins or storms: 15,004 devices and 4,000
messages a second for 60 s. The runs alternated, on three or four cores of a shared 32-core AMD EPYC machine
at load averages of 43 to 83. The fourth pair includes the two changes of the next section.

| | Before | After |
|---|---|---|
| Witness, µs a message | 171, 198, 169, 175 | 136, 135, 132, 138 |
| Witness, µs a second for each device | 46, 53, 45, 47 | 36, 36, 35, 37 |
| The same with no messages | 15, 9, 10, 11 | 9, 9, 8, 16 |
| Devices, µs a second each, with the making up of their chains | 38, 39, 38, 39 | 36, 35, 35, 35 |
| Reports a message | 1.63, 2.04, 1.67, 1.65 | 1.44, 1.39, 1.42, 1.37 |

That is 22% less at the median, and 9% less on devices. **The aim of half was missed.** About a quarter of
what is left is a TLS write and read for each device and round, which the 15 s fix. Another quarter is storage.

**Ten minutes** at that rate (one run) cost 92 µs a message in the first minute, and 73 to 89 in each of the
others. The machine was faster then, as the devices' cost fell by a third too, so that is no further gain. One
process stayed at 0.93 to 1.00 GB resident, most of it the young generation, and its disk below 550 MB. Its old
generation grew from 47 to 62 MB and was never collected.

**All devices return** within 10 s, with every conversation known to the witness and chat at the peak
(one run each). Listings used to run to their end before any new head, and now take turns with them. The devices'
one thread was saturated, so these times are worse than the witness's own.

| | Before | After |
|---|---|---|
| A connected device's slowest answer | Over 5 s, where it gives up | 1.5 s |
| From the drop to the last listing | 58 s | 33 s |

With all 15,000 returning within 1 s, which was tried before devices learnt to wait for up to 4 s, hardly any
was back after 20 s, and all after 30 s. The handshakes of the one thread that plays them probably timed out.

## What full scale added

With those changes nine processes on VMs still took 8.8 cores, and 9.7 once some generators lagged. Their
profile had two costs that `WitnessLoad` lacked.

- **The collector took 18%.** Java starts with a 64th of the host's memory: 512 MB there, and 2 GB on the
  larger machine. Notices live for a round, so a small young generation copies them again and again. Side by side in one
  run, the collector took 12.9% with 512 MB and 3.4% with 2 GB. A witness now starts with its whole heap: a quarter of the
  memory, up to 3 GB. We had first tried a young generation of 32 MB, to fit the cache: it cost 28% more.
- **Lagging devices' questions took 20%**, mostly to check the members' signatures in the answer. A device
  that lags needs only the receipt, and now says so. The gain has not been measured here, since these devices
  never lag.

[Performance](../docs/performance.md) has the current figure.

## Not taken

- **Checking receipts on demand.** It would save 5% at most, but a forged head could push out the only
  receipt for a withheld message.
- **Letting most of a ward's devices hold a fresh head back for a second.** We estimate a sixth fewer reports and 4%
  of the witness, for one of the two seconds that the 15 s have to spare.
- **Huge pages for native memory, with less inlining.** Side by side it took 0.31 cores against 0.29.

## Since then

Conversations are now kept in memory as bytes, in the cache that the stores use. Side by side with a cache of one object
for each, it made no measurable difference, and it stays because it is one cache fewer. At a quarter of the hospital on virtual
machines two witnesses took 0.83 cores. Over a quarter of that is one write and one read for each device and round.

**At full size nine took 5.2 cores against a target of 3,** and the profile was flat again. With no messages at all their sockets take 1.2.

| Change | Seen |
|---|---|
| Conversations are stored and announced 32 at a time, while they are in the processor's cache. Devices' addresses are numbers in an array. Posts are parsed in place | The partition's thread took 0.118 cores against 0.129, and the two threads 0.285 against 0.300 (`WitnessLoad`, side by side, one run). The whole process differed by less than the noise |
| The cache is a third of the heap, where a quarter did not hold a sixth of the hospital | Not measured. Reading from disk was 4.5% at full size |
| The heap starts at its limit, where it started at 1.2 GB on those machines | Not measured. The collector was 8% |
| Not kept: compacting after 16 or 20 files in place of 8 | A quarter to two thirds less compaction, in a loop of 2.5 million writes. That is 0.1 to 0.2 cores, and each listing would search twice the files just as a crowd returns |

We expected a quarter from the first row. Much of what looked like the cost of encoding was the first touch of memory, and only moved.
What would reach 3 cores is a weaker promise: longer rounds, or heads that come from the relay and that no member signs.

**A first listing made a device sign all its old heads,** unless the witness was busy, which it learnt only from the answers. Connecting 7,485 new
devices brought 171,000 reports. Those signatures now come out of the same budget as old heads, and it brings 14,000 (one run each).

**One thread does all of a witness's handshakes,** at about 1 ms each. The generator used to limit only the devices that waited for the relay, and at scale 3
its set-up stalled on the witnesses. We think that their queues of handshakes grew until devices dialled again, but did not reproduce it. The generator's limit now covers both.

**A full witness looked like a slow one.** A run at scale 1 with six witnesses cost 7.4 cores, and a quarter of the profile was
handshakes. Each had room for 19,000 devices, so 36,000 dialled all six every 3 s, and nothing said so. The limit now follows the
descriptors, a full witness warns, and a device that all of them turn away waits for up to a minute.

**One more round.** A last profile (`WitnessLoad` at scale 0.02, on a loaded machine) was flat again. Leaving out the compiler, the sockets' thread had 45% of the samples,
RocksDB 20%, and the checks on receipts 8%. No one removal would give more than a fifth, so [the relay's design](witness-table.md) came next.
