# dense.json against NATS JetStream

The target was to match NATS on 4 cores at p99 under 100 ms. **It was missed: Chainmail held 3,840
messages a second, and NATS 9,196.**

Each figure is one run, alone on a 32-core AMD EPYC virtual machine, with three nodes pinned to cores
0 to 3. Chainmail's runs had a rehearsal, and none was made without:

```sh
./chainmail bench workloads/dense.json --relay-cpus 0-3 --worker-cpus 4-27 --witness-cpus 28-31 --rate-factor X
```

| System | Offered a second | Delivery p50 / p99 | Signatures a message | Server cores |
|---|---|---|---|---|
| Chainmail `b7458ac`, factor 0.18 | 3,840 | 14 / **65 ms** | 1.2 | 3.4 |
| Chainmail `4fc7963`, factor 0.28 | 5,960 | 37 / 362 ms | 1.5 | 3.7 |
| NATS, three streams, fsync always, for 10 s | 9,196 | p99 **82 ms** | | 3.7 |
| | 10,819 | p99 118 ms | | 3.8 |

NATS held 21,300 on another day, so only runs on one machine compare well. The one that shared NATS's
machine (`de964b1`) had 20 s of warm-up, and then a rate that rose by 200 each second. Its p99 stayed
under 60 ms up to about 5,400 a second, was around 100 ms from there to 6,700, and saves levelled off
near 8,900. At 5,960 the p99 fell from 550 ms to 130 during the measured 20 s, which suggests that three
JVMs on 4 cores were still compiling. On the same ramp the parallel collector did no better.

With nothing pinned, the whole 21,300 a second takes 10.4 relay cores, at a p99 of 141 to 160 ms
([baseline.md](baseline.md)).

| Chainmail does, and NATS here does not | NATS's test has, and ours does not |
|---|---|
| TLS on every link | A busy conversation is drawn again (about a third of messages), so it hardly ever races |
| Checks a signature on every try, and signs receipts | Writers connect straight to the leader |
| Runs the chain's rules and a Merkle tree on each replica | Deliveries that are never sent again if lost |
| Relinks the losers, so a message arrives about twice | Servers that need no warm-up |

A profile of the three nodes at `914ce9b`, saving about 4,300 a second on a loaded machine:

| Threads | CPU |
|---|---|
| Gateways | 36%, with 15 points of signature checks |
| Applying commands | 18% |
| Sequencers | 12% |
| Links between nodes | 11% |
| JIT compiler | 8% |
| Raft log | 7% |
| Garbage collector | 5% |

No one cost dominates. Races multiply the work that comes before the sequencer.

## Twice the capacity

The same 4 cores were offered 18,000 a second for 20 s, between stretches of 2,000 (`4fc7963`). They
saved 8,536 a second, against the ramp's 8,900. The largest node ended at 3.0 GiB, nothing was lost or
refused, and the p99 was back under 100 ms 28 s after the load fell.

An earlier run, offered 21,300, saved 1,130, and we blamed the relay. That generator had 4 cores, and a
collapse of its own, which is the likelier cause ([load-generator.md](load-generator.md)).

## The second release

**Still missed, and no better at a p99 of 100 ms.** What improved is how it behaves past that point ([pace.md](pace.md)).

The two releases ran alternately, alone on a 32-core AMD EPYC (Zen 3) virtual machine, with NATS (three streams, fsync always, held
for 8 s) just before each run of the new one. The first release has no `--light`, and was not given the last two steps.

```sh
./chainmail bench workloads/dense-steps.json --light --relay-cpus 0-3 --worker-cpus 4-27 --witness-cpus 28-31
```

| Delivery p99 in ms, at | 4,000 | 5,000 | 6,000 | 7,000 | 8,000 | 9,000 | 10,000 | 11,000 | NATS held |
|---|---|---|---|---|---|---|---|---|---|
| `45ab752` | 4,698 | 8,872 | 10,838 | 21,152 | 15,467 | 8,102 | | | |
| | 57 | 64 | 217 | 244 | 876 | 1,509 | | | |
| | 53 | 50 | 336 | 312 | 1,675 | 2,595 | | | |
| `9af1fcc` | 32 | 247 | 379 | 4,440 | 1,274 | 560 | 1,105 | 3,416 | 9,877 |
| | 126 | 415 | 295 | 349 | 221 | 534 | 500 | 3,138 | 7,747 |
| | 63 | 96 | 109 | 859 | 250 | 204 | 369 | 663 | 9,877 |

The new release is better at 8,000 and 9,000 in every pair, and worse at 5,000 and 7,000 in two of three. One earlier run, on
generational Shenandoah and with steps of 6 s, gave 34, 42, 76, 114 and 137 ms from 4,000 to 8,000. The collector
changed after it, for [safety](collector.md), and so did the pace. Which of them cost that, if either, was not isolated.

p99 often falls as the rate rises, which points at the compiler. In a profile at 4,300 a second, on another machine:

| Threads | CPU |
|---|---|
| Gateways | 33% |
| JIT compiler, in three JVMs | 20% |
| Applying commands | 14% |
| Sequencers | 12% |
| Links between nodes | 10% |
| Raft log | 4% |

`chainmail tune` did not lessen the compiler's share. The hottest conversation has 8% of the messages, so its races are the p99, and
each crosses some twenty hand-offs between threads that wait for four busy cores. NATS's test avoids that conversation's races. With one shard in
place of three, one run under G1 took a fifth less CPU at 4,000 a second.

## What the p99 is made of

With cheaper applying and socket writes, the relay now keeps up with 11,000 a second, at a p99 of 0.3 to 0.5 s where it was 0.7 to 3.4. **At 100 ms it is still at 4,000 to 5,000,
about half of NATS.** The same command ran three times, on 16 of the 32 cores, with a variant beside it on the others and NATS just after.

| Delivery p99 in ms, at | 4,000 | 5,000 | 6,000 | 7,000 | 8,000 | 9,000 | 10,000 | 11,000 | NATS held |
|---|---|---|---|---|---|---|---|---|---|
| Defaults | 62 | 84 | 179 | 148 | 255 | 318 | 424 | 268 | 9,217 |
| | 36 | 74 | 130 | 189 | 375 | 258 | 287 | 403 | 12,000 |
| | 47 | 158 | 484 | 474 | 249 | 302 | 280 | 504 | 10,200 |
| Smoother background work (`70dccfe2`), rejected | 78 | 72 | 100 | 153 | 310 | 280 | 1,118 | 370 | |
| | 37 | 51 | 134 | 229 | 316 | 243 | 415 | 416 | |
| | 83 | 102 | 157 | 162 | 238 | 389 | 558 | 593 | |

The median stays under 65 ms up to 10,000. Two things multiply it.

- **A hot conversation takes two flights.** A device has one run on its way in each conversation, so a message waits for the last one's race and then runs
  its own. With the traffic split by heat, at 5,000 to 8,000 a second, the hottest conversation's p50 / p99 was 41 / 158 ms and the cold ones' 20 / 72. No plan was cut.
- **Bursts of background work.** At 7,000 a second most seconds have a p99 of 50 to 130 ms. About every tenth second, three nodes collect garbage or flush
  RocksDB at once on cores that were 95% busy, and those seconds are the step's p99.

Our guess was the compiler and Shenandoah's barriers. Over these steps the cores went to links and gateways (2.2), applying (0.44), sequencers (0.38), the log (0.18), the compiler (0.17),
the collector (0.09) and flushes (0.07). Each variant below is one or two shortened runs beside another, on hosts whose speed varied by more than most of the effects.

| Variant | Seen |
|---|---|
| G1, Parallel | A tenth less CPU at best, the same bursts, and pauses of up to 88 and 65 ms. A leader is suspected after 100 |
| ZGC | Nearly three times the collector's CPU, and it fell over at 9,000 where Shenandoah did not |
| The quick compiler alone | Fell over at 6,000 |
| Less inlining, and no speculation | Two fifths less compiling, and slower code |
| A proposal every 20 ms | 0.2 to 0.5 cores less, and the same p99 |
| No longer gathering while commits are slow | Worse from 6,000 on |
| Collections that start earlier, and write buffers that differ between nodes (the table above) | Ended the 2 s a run for which the collector held up allocating threads, for a quarter more of its CPU. No gain in p99 |
| Collector and compiler at a lower priority | 104 to 304 ms from 7,000 to 10,000, against 266 to 818 beside it. Not taken: on a full host the collector's pauses would wait for a core too, and depose leaders |

Not built: a second run in flight, which would remove the first cause. Sends land exactly once because all of a device's runs compete for one seq, and that proof would have to be redone.
