# A message waits twice, and not five times

## The problem

At a tenth of the hospital, 0.2.0 delivered in 37 ms at the median, of which the devices' links are 21. A message waited at its gateway
for company (3.5 ms), for a turn of the links thread at each node (1 ms each), and for its shard's pace (12 ms). Two more rules,
`Urgency` and a flag from the device, chose who was spared. Each wait had been added to save processor time, and each did.

What they saved was the cost of a proposal: three syncs, a round of Raft, a signature and a waking of every gateway thread, 2 to 3 ms of processor time in all (computed from the
rows below). With a shard on every node there were three streams of proposals to slow down. So the question was whether one stream could be fast.

## What was built

| Before | Now |
|---|---|
| The links thread took turns, and borrowed the gateway's loops | Plain event loops. A link writes at once, and then once a millisecond while it is busy |
| The links thread found each recipient, and queued a frame for it under a lock | It hands the same message to each loop, which picks out its own connections by number |
| Leaders knew users' gateways | They know connections. A connection's number holds its loop and its place in an array |
| Handshakes ran on the loops that deliver | They have their own threads, and Netty moves the channel afterwards |
| A pace of 12 ms, with exceptions | One gap for all: 3 ms, times the root of the number of shards |
| A shard for each store | One for three stores. Larger clusters [went back to one each](a-shard-for-every-store.md) |
| Followers applied in bunches | One way to apply, since [a follower only copies](log-store.md) |

The work of a cluster grows with its shards over their gap, and the delay with the gap. Their sum is least when the gap grows with the root of the shards.

## Each choice by itself

One run each on a quiet machine of 32 cores, with the old store and the old generator. The workload is `brief-shift.json --scale 0.1 --light --no-rehearsal`.

| Variant | p50 / p99, ms | Relay cores | Of those, links and log |
|---|---|---|---|
| Three shards, 3 ms (a busier host) | 28.1 / 64 | 5.7 | 1.6 |
| **One shard, 3 ms** | 28.5 / 52 | 3.8 | 0.73 |
| One shard, no pace at all | 25.9 / 56 | 5.4 | 1.7 |
| One shard, links never gather | 28.2 / 54 | 3.95 | 0.80 |
| One shard, two gateway threads in place of four | 28.8 / 54 | 3.6 | 0.70 |
| One shard, the G1 collector | 28.7 / 56 | 3.95 | 0.75 |

So the number of shards is the lever, and the pace is worth 1.6 cores for 2.6 ms. Gathering on links is worth little at this size, and was kept because it also carries a storm's announcements.

At a quarter, with the new store and generator, the machine is nearly full and the generator runs 15 ms late, so p99 says little. One run each:

| Variant | p50 / p99, ms | Relay cores |
|---|---|---|
| The old relay (its host was busier) | 46 / 220 | 9.4 |
| **Four gateway threads** | 32.5 / 103 | 7.8 |
| Two | 32.1 / 105 | 7.3 |
| Two, and a gap of 5 ms (a busier host) | 38.7 / 115 | 7.6 |

Two threads are cheaper, but are then over half busy at the peak, and a surge would not fit.

## Against the yardstick

The yardstick, `9bc1e11e`, is the old relay with the new generator. It ran in turn with `5c6aeab9` on a quiet machine of 32 cores, on `short-shift.json --history-cap 2000 --no-rehearsal`.

| At a tenth | Yardstick | New |
|---|---|---|
| Delivery p50, ms | 36.3, 35.0, 36.0 | 28.0, 27.9, 28.2 |
| p99 | 64, 60, 66 | 53, 51, 53 |
| p99.9 | 109, 95, 123 | 81, 81, 81 |
| Relay cores | 3.59, 3.19, 3.50 | **3.67, 3.53, 3.87: worse** |
| Of those, gateway and links threads | 2.29, 2.08, 2.29 | 2.76, 2.68, 2.89 |
| Applying, sequencing and the log | 0.77, 0.63, 0.71 | 0.44, 0.42, 0.45 |
| The slower of two races, saved, ms | 306, 326, 418 | 544, 258, 255 |
| The slowest change of members, ms | 96, 93, 357 | 228, 219, 225 |

So what the new store saves, waking four gateway threads every 3 ms spends again, and at this size a little more. The delay was the first aim, so that was accepted.
At a quarter (`short-shift.json --scale 0.25 --worker-threads 3 --history-cap 2000 --no-rehearsal`), run alternately:

| | `9bc1e11e` | `5c6aeab9` |
|---|---|---|
| Delivery p50, ms | 46.7, 40.0, 40.5 | 32.5, 31.7, 32.0 |
| p99, ms | 332, 115, 164 | 83, 115, 96 |
| p99.9, ms | 953, 213, 289 | 135, 205, 161 |
| Relay cores | 8.60, 7.58, 7.75 | 7.91, 7.68, 7.78 |

The host starved the first old run (52 s of waiting for processors, against 1 to 3 s), so it says little. The median gained 8 ms. The ranges of p99 touch,
so its gain is not shown beyond the noise, and cores are the same. The generator ran late in all six. In two of the three new runs a node with no
fault called itself slow, for 3 and 7 s, so the rule for slow nodes still gives false alarms on a busy machine.

## Parts that had to win or go

Commit `6c2da9d8` has a system property for each.

| Part | Without it | With it | Verdict |
|---|---|---|---|
| `HeldPushes`. `lab/capped`, on three machines in turn: the surge's p99 | 19.8, 20.2, 21.4 s | 2.2, 2.0, 2.1 s | Stays |
| `StandingQueue`, in the same runs: p99, then p99.9 | 2.4, 2.1, 2.4 s; 3.6, 8.2, 4.0 s | 2.2, 2.0, 2.1 s; 3.3, 2.8, 2.7 s | Stays, narrowly |
| `DirectWriter`. Gateway threads' cores at scale 0.04, on machines of 8 cores | 1.38, 1.57, 1.59 | 1.12, 1.23, 1.18 | Stays. The first and the last pair each ran on one machine |
| Netty's io_uring, against its epoll, both without `DirectWriter` | 1.38, 1.57, 1.59 | 1.57, 1.47, 1.60 | No gain |
| `RecentPushes`. A storm at a quarter: readers' cores, and p99 of catching up | 1.02, 14.3 s | 0.34, 13.3 s | Stays on one pair. Three pairs on small, full machines showed no difference |
| `Pace` | 5.4 cores | 3.8 | Stays on one pair |
| `LendableLoops`, turns, `Urgency`, the device's flag | | | Gone. They were not measured apart |

The publisher's replay and `RecentPushes` remain two memories. One serves gateways after an election, from every replica, and the other serves devices, from the leader.

## How far from the floor

A profile at a quarter, where the relay took 7.8 cores:

| Share | What |
|---|---|
| 30% | The kernel's send. On one machine that includes the receiver's TCP |
| 8% | TLS records |
| 8.5% | Signatures |
| 17% | The rest of the gateway threads: reading and parsing 8, sleeping and waking 4, finding connections 3 |
| 12.6% | Links |
| 5.3% | Applying, and pushing |
| 4.9% | The log and the store's syncs |
| 4% | Sequencing and reads |
| 6.8% | The compiler and the collector |

Half of the old relay's cores would be less than the first three rows alone.

## Wrong guesses

- **"Gateway threads with their own links would save the hand-offs."** A hand-off within a process is cheaper than the TLS record and packet that would replace it, once for each thread. Not built.
- **"JRaft's threads are the obstacle."** Its queue of proposals is 0.4% of the profile. The syncs and wakings that any library needs are the rest, so no other was measured again.
- **"Small virtual machines will do for comparing."** Their p99 varied tenfold between runs. They can compare the cores of threads, and nothing else.

## The price

A store that only follows has never run a leader's code, so that is compiled while it takes over. On a quiet machine at a tenth, killing the node that led
and held a third of the devices gave one second with a p99 of 1.2 s. On three slow machines of 4 cores, a handover together with moving devices took 5 s to settle, and once 40 s.
That run closed the devices' connections at once, which [is no longer done](slow-nodes.md). Its cause was not isolated.

A witness owns conversations by shard, so fewer shards also mean fewer witnesses that own any. At full size the busiest such thread took 0.85 of a core.

A cluster that was made with a shard for each store keeps them, and pays for more proposals than before.

Devices on browsers' connections cost the gateway threads 28 to 46% more, and the relay 15 to 26%, in three pairs at scale 0.04 on small machines. Sealing is a sixth of those threads' time.

## Not built

- **A faster Ed25519.** Of the libraries that were timed, only dalek is faster under [the acceptance rule](signatures.md), and it has no Java binding that we found.
- **Reading sockets only when a push wakes the loop.** About 5% (estimated), for another millisecond.
