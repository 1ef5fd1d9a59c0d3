# Carrying the whole hospital

## The problem

150,000 devices, 40,000 messages and 586,000 deliveries a second, at a p99 of 100 ms on 32 cores.
One machine cannot run both that and its load generator, which takes about 80 cores, so every run
here used 8-core VMs. Their network is a user-space tunnel with one thread on each VM. An idle round
trip over it takes 2 to 3 ms, and a message crosses it six times, or ten if it must relink.

## The first runs, with every node doing both jobs

Each row is one run at scale 1. All but the first and the last two used a 45 s peak and 20,000 entries
of history (the first had the whole peak).

| Change | Nodes / shards | Rate | p50 | p99 | Relay cores |
|---|---|---|---|---|---|
| G1 everywhere; a witness on each node's VM | 10 / 10 | full | Fell behind at 27,000 a second | | |
| Witnesses apart; generators on Shenandoah | 10 / 10 | half | 40 ms | 79 ms | 20.4 |
| Nodes on Shenandoah; followers apply in bulk; 5 ms pace | 16 / 16 | full | 69 ms | 176 ms | 36.8 |
| Users who prefer one node share a generator | 12 / 12 | full | 126 ms | 14.6 s | 42.8 |
| More nodes, fewer shards | 24 / 8 | full | Fell behind after 15 s | | |
| Hot files stay open ([storage.md](storage.md)) | 20 / 10 | full | 53 ms | 120 ms | 39.7 |
| The whole workload, with its history | 26 / 13 | full | 45 ms | 101 ms | 44.5 |
| The same after the last fixes, without one generator VM that seemed slow | 26 / 13 | full | 40 ms | 86 ms | 43.7 |

Before the last two rows, reading a node's CPU time also walked its folder, so those cores are a little
high. Nothing isolates the gain of the last row, which may be the machines' noise.

## What limits the p99

The tunnel. With 12 nodes each VM sent 49,000 frames a second, its tunnel thread was 84 to 92% busy,
and a bare TCP round trip between two nodes took 12 ms at the median and 57 ms at p99. With 24 it
took 3 to 7 ms, and 8 to 21 ms. So adding nodes bought latency, and paid in cores: every node
compiles the same code, and is woken by every shard 200 times a second. On this network the two
targets pull against each other, and p99 comes first. Whether 10 nodes meet both on a real network
has not been measured.

The p99 itself is a ward message that lost a race: wards make 41% of deliveries, and a relink adds
a device round trip and four more crossings.

## Where the cores go

A node of the half-rate run, by thread (async-profiler, 20 s):

| Share | What |
|---|---|
| 21% | Writing deliveries: 14 µs each, half of it TLS and Netty and half the kernel |
| 14% | The rest of the gateway, of which checking signatures is 5% |
| 13% | Applying commands |
| 13% | Links between nodes, half of it in the kernel |
| 12% | RocksDB's flushes and compactions, partly left over from loading |
| 7% | The collector |
| 6% | The replicated log |
| 7% | Reads and sequencing |

Socket writes and signature checks come to about 10 cores at full rate (computed), and are the
floor of this design. What is above it is mostly storage, and work that is done for each batch.

## The collector

Ten nodes ran the same load at once, under different collectors. VMs differ in speed, so the CPU is
given against that of the same VM's tunnel, which did equal work on all of them.

| Collector | Pauses | Node's CPU over the tunnel's |
|---|---|---|
| G1, aiming at 15 ms | 4 to 17 ms | 3.4 to 3.6 |
| G1, 1.5 GB young generation | 27 to 41 ms | 3.4 to 3.6 |
| Parallel | 15 to 25 ms | 3.5 |
| ZGC | not logged | 3.7 to 4.1 |
| **Generational Shenandoah** | 1 ms at most | 3.5 to 3.6 |

## From 44 cores to 30

The profile was flat, so no one function was the problem. What grew with the number of nodes was:
each of 26 nodes was woken by each of 13 shards 200 times a second, and each compiled all the code.
The tunnel wants many nodes, and the CPU wants few shards with large batches. So a node can now have
one job, and 22 gateways share 8 shards.

Across runs this machine was too noisy to compare anything. The three nodes of one run were given
different options instead, and their threads' CPU compared (scale 0.04 or 0.06, one run a row).

| Tried | Seen | Kept |
|---|---|---|
| Less inlining (`MaxInlineLevel=6` and two more) | The compiler's total fell from 46 CPU seconds a node to 23, and steady CPU stayed at 1.2 cores | Yes |
| Still less (4) | 15 to 19 s against 21 to 26; steady CPU within 5% | No: the small gain was not shown at full scale |
| G1 | 13% less than Shenandoah | No: the profile put the gap in first touches of fresh heap, 12% of the node |
| A young collection at least every 4 s | Those first touches left the profile | Yes |
| Huge pages for `malloc` | 1.32 cores against 1.28 | No |

Also kept, but not measured alone: a delivery is framed once and skips the cold handlers of each
connection (3 of the 26 points that writing took in a profile), the latest hashes stay in memory
(reading them was 4% of a saturated `dense.json`), and the link thread works in turns
([wake-ups.md](wake-ups.md)). Runs since then follow a rehearsal, which takes some compiling out of the
measured phase. So the 14 cores are not divided among these causes.

| Run | Stores + gateways | Scale | p50 | p99 | Relay cores |
|---|---|---|---|---|---|
| Nine witnesses on four 2-core VMs (twice) | 8 + 18 | 1 | Fell behind at 13,000 a second | | 38 |
| Witnesses on eight VMs; 22 generators of 5 cores | 8 + 20 | 1 | The slowest generators fell behind at the peak | | 33 |
| The same VMs, with 3-core gateways | 6 + 16 | 0.7 | 49 ms | About 150 ms in a typical second | 21 |
| 5-core gateways, 8-core generators; the whole workload | 8 + 22 | 1 | 42 ms | 87 ms | 29.8 |
| 5-core VMs; the peak for 20 minutes | 3 + 6 | 0.25 | 39 ms | 94 ms | 7.05 |

In the second row, early in the peak, a store took 1.5 cores (applying 0.6, links 0.24, sequencing
0.19, the log 0.14, reads 0.14, the collector 0.07) and a gateway 0.8 (its loops 0.65, links 0.13).
Later in that run, RocksDB's reads and writes were a third of a store. The current figures are in
[docs/performance.md](../docs/performance.md), and [at-full-size.md](at-full-size.md) goes on from here.

Version 0.1.0 drifted from 87 to 114 ms over 20 minutes, and the last row does not. The cause of that
drift was never found, so which change removed it is unknown.

## What is still missed

- **A gateway's death, and the storm.** A returning device asks for the heads of about 150
  conversations, at one database read each. After a kill that was 19% of a store, and in the storm the
  relay took up to 65 cores while the generator ran seconds late. The two limits were not separated.
- **Slow devices add load.** When generators fell behind, their devices repeated runs that had landed.
  Each repeat costs a signature check, a read from disk and a receipt: in the first row the relay spent
  38 cores to save 11,000 a second, and did not recover in 30 s. The generator's own cause of
  falling behind has since been fixed ([load-generator.md](load-generator.md)), but a device's
  pacing does not bound what 150,000 of them repeat together.

## Ten hospitals

A model, not a measurement. Shards and gateways grow with the scale, so each keeps its load. What
changes is how many gateways one batch of 25 messages reaches: about 95 recipients fall on 22, 54 and
95 gateways at scales 1, 3 and 10, wards included. At 1,600 batches a second for each hospital, that
is 35,000, 86,000 and 152,000 pushes. Links took 4.4 cores for about 76,000 messages a second, or
58 µs each. The extra pushes so add 3.0 and 6.8 cores a hospital, and every node's reports to every
other add 0.5 and 1.7. That gives 33 and 39 cores a hospital.

## Wrong guesses

- **"A process that takes 0.8 cores fits a 3-core VM."** The tunnel and the kernel took 1.2 more, and
  the gateway's threads waited for a core about as long as they ran. Small VMs were meant to save
  machine time, and cost four runs.
- **"A slow witness cannot slow chat."** It cannot in the protocol. But the saturated witness VMs went
  with 4,000 TCP timeouts a second on each generator, and chat stalled with them. Giving the witnesses
  more VMs ended both. The shared tunnel is the likely link; it was not proved.

- **"ZGC, since pauses matter."** It was the first default. Its heap is shared memory, which gets no
  huge pages on these hosts, and it grew to a quarter of the machine for each process. With
  everything on one 8-core VM at scale 0.05, the median delivery was 8.1 s under ZGC and 95 ms under
  G1 (with the generator's heap touched in advance, too).
- **"The tunnel is limited by frames a second."** One VM sent 70,000 a second to six others with a
  round trip of 3 ms. In the real runs it was slow at half of that, with 40 peers and traffic both
  ways.
- **"So fewer peers will fix it."** Seating users by node cut each generator's peers, and the
  12-node run still collapsed. It also had the file-reopening fault, so the two are not separated.
  Seating has a cost: when a node dies, its devices all reconnect from one or two generators.
- **"Three sends in two million that never finish are the generator's fault."** They were the
  client's: a map that was resized while it was being walked skipped a waiting conversation. No
  test with few conversations could reach it.

## What to try next

1. A sync that asks only for what changed, or heads kept in memory.
2. Refusing a repeat of a landed run at the gateway, before its signature is checked.
3. Entries keyed by their place in the log, which would halve the random writes.
4. No links between two gateways, which have nothing to say to each other.
