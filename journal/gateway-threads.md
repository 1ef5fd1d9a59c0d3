# What a delivery costs a gateway

## The problem

At a quarter of the hospital on virtual machines, six gateways took 3.2 of the relay's 5.2 cores, against a target of 4.0
for all of it. Their profile (async-profiler, kernel included, commit `5a9c684`):

| Share | What | At scale 1 (computed) |
|---|---|---|
| 22% | The kernel's send to a device: 4.8 µs | 2.8 cores |
| 11% | Its TLS record: 2.4 µs | 1.4 |
| 13% | Checking a signature: 40 µs | 1.7 |
| 16% | Three threads going to sleep, and waking each other | 2.0 |
| 5% | Writing to links | 0.7 |
| 3% | Finding recipients by name | 0.4 |
| 30% | Reading and parsing requests, queueing deliveries, and the collector, each under 4% | 3.8 |

The first three rows are the floor of this design: about 6 cores. A device hears four messages a second, so holding a
delivery for 10 ms would let one in 25 share a write.

## The floor is the kernel's

A C program wrote 1,000 bytes to random ones of 16,000 idle loopback connections, in bursts, and switched variant every 6,000
writes. These are two runs on a shared machine, in µs of the sender's CPU, which on loopback includes the receiver's TCP.

| Variant | µs a write |
|---|---|
| `send`, bursts of 30 | 11.7, 12.6 |
| io_uring with registered files, one call for each burst | 11.5, 13.0 |
| CUBIC in place of BBR | 11.6, 12.5 |
| 400 bytes | 11.4, 12.6 |
| Bursts of 8 | 14.1, 18.3 |
| Bursts of 120 | 10.4, 11.3 |

Neither the system call nor the size matters. What matters is how much a thread does each time it wakes.

## One thread, while one is enough

Gateways with different code served one cluster side by side, each with 5,000 to 6,000 devices, so that the machine's noise
fell on all alike. Each column is one run, in µs of the whole process for each delivery, the compiler left out.

| Variant | Run 1 | Run 2 | Wake-ups a second |
|---|---|---|---|
| The links thread and two event loops | 31.5 | 34.7 | 3,800 to 4,000 |
| The links thread and one | 28.2 | | 2,700 |
| Devices on the links thread itself | 24.9 | | 560 |
| **Four loops that the links thread borrows** | | 29.5 | 840 |

The third row is the cheapest, but one thread cannot carry a surge, and a storm of handshakes on it would silence Raft. Moving
connections between threads was not built: a session's waiting requests and frames would have to move with it. Borrowing
moves nothing. A loop changes threads whole, between two turns, so it can be decided afresh each millisecond. Idle threads then
cost nothing, so there are four where there were two. The old design is commit `802294c`.

The risk is the links thread's own work. `SpareTime` hands the loops back when a turn has worked for 3 ms, and after one of over 10 ms it
borrows nothing for fifty times as long.

## Smaller things

| Change | Seen | Kept |
|---|---|---|
| A message among few waits up to 4 ms for a packet on its link | 2% of a gateway, in one run, and fewer reads at the leader | Yes. Wards, relinks and new conversations do not wait |
| A connection's whole batch is sealed in one pass | 17% less writing in races, in one run | Yes |
| Recipients by number | Not measured. They were 3% of the profile | Yes |
| Turns of 2 ms | 2 to 6% in three runs | No: a relinked message would pay it four times, and that is the p99 |
| Huge pages for `malloc`, which holds TLS's state | 26.1 against 26.3 µs | No |

## What came of it

At scale 1 on virtual machines (`6dc72f81`, one gateway of 0.63 cores), the send, the TLS record and the signature are 65%
of the profile, where they were 46%. The hosts' speed changed by a factor of 1.8 between the two profiles, so their cores do not compare.
[Performance](../docs/performance.md) has the totals, which include the stores' changes. Borrowing was not compared alone on nodes that
also hold replicas.

## Counting again

At full size gateways still took 15.3 cores, and p99 followed the rate of packets. So we counted what one gateway sends, from its sockets' counters.

| For each | Packets | System calls |
|---|---|---|
| Delivery, of 1,040 bytes on average | One, and its ACK | One |
| Request | One. Its ACK rides on the answer | One read |
| Ping. They are 1% of all packets at the peak | Two, and an ACK | One read and one write |

That is the floor. The machines' own counters showed a third more segments, which were those of their network's tunnel.

**A late turn is no reason for more threads.** At full size 31% of the work ran on the loops' own threads, which spent two thirds as long
again waiting for a processor, on machines that were a third busy. The rule had counted time by the clock, so each hiccup of the host woke four threads.
It now counts the thread's processor time. One gateway on a slow virtual machine of 4 cores switched rule every 0.2 s, with wards cut to
the 20 members that each of 20 gateways sees (one run, about 13 s of each rule at the peak):

| Rule | µs a delivery at 28,000 a second | Seconds a second waiting for a processor | µs at 7,500 a second |
|---|---|---|---|
| By the clock | 30.5 | 0.45 | 43.9 |
| **By processor time** | 27.8 | 0.27 | 42.0 |
| The same, with all deliveries before any read | 27.6 | 0.24 | 41.4 |
| Never hand a loop back | 24.9 | 0.06 | 41.7 |
| The same, with turns of 2 ms | 24.5 | 0.05 | 40.2 |

Never handing back (`10a4d9b3`) is cheapest, but it is paid for in delay. In a like run on one loaded machine, a push waited 1.9 ms on average under the chosen rule,
3.2 ms with limits of 6 ms and 93% busy, and 4.2 ms with none, for 42, 34 and 32 µs. A relinked message crosses a gateway four times, so the limits stay.

**A quiet day is not spent polling.** Sleeping, waking and polling are 16% of a gateway then, and pings about 8%. Everything else costs half as much again as at the
peak, the kernel's send and TLS included, presumably because the caches go cold between uses. Fewer, fuller gateways should so be cheaper.

| Also tried | Seen | Kept |
|---|---|---|
| A push is framed as it is sealed, and a batch's recipients are queued under one lock | Queueing went from 10% of the profile to 8%, in different runs | Yes. It is less code |
| Sealing 32 records before sending any | From 4% better to 2% worse | No |

## Not built

- **Delaying devices' ACKs.** Linux holds one for 40 ms at most, in which a fifth of deliveries have a successor (computed). That would save
  8% of the packets, for a system call and a timer on each delivery to a device.
- **A TLS record layer of our own.** Encrypting a kilobyte is a small part of its 2.4 µs; the rest looks like cache misses in
  BoringSSL's structures. Keeping each connection's key in an array might save a core at scale 1, for security code that nobody else
  maintains. These kernels have no TLS of their own to try.
- **Checking signatures in batches.** That needs the cofactored equation, which [the acceptance rule](signatures.md) excludes.
- **Fewer pings.** Answering them is 1% of a gateway at the peak and 4% on a quiet day, reading them about as much, and they are how a device finds an unplugged node.

## A wrong guess

**"BBR's pacing holds up the links."** On the virtual machines the links were always limited by the application, with a window of 26
segments.
