# Where the time goes at full size

## The question

On 63 machines, 0.6.0 delivered the hospital's peak in 71 ms at the median and 1,119 at p99, against a computed limit of 35 and about 80. Which stages and
which machines make that tail, how much of it is the generator's, and how much would bare probes suffer on the same hosts? One machine holds only a
quarter of the hospital, and has neither hops nor uneven hosts, so only many machines can say.

## The runs

`short-shift.json --history-cap 2000 --no-rehearsal`: 150,000 devices and 40,000 messages a second for 45 s, on 6 stores with 4 shards, 18 gateways and 9 witnesses.
The relay was `2c503e1d`, which has 0.6.0's way for a message and [the trace](tracing.md). [Benchmarking](../docs/benchmarking.md#several-hosts) has the commands. Times are in ms.

**These are figures for very noisy virtual machines**, whose traffic passes a tunnel that uses their own cores. The hosts took a fifth of the stores' time, and over half of the worst machines'.
`bench` called both runs spoiled. A bare probe took 37 ms, where 14 had been computed for the earlier runs. So compare ratios to the limit, and not times. There is one run of each layout.

| | Generators | Delivery p50; p99 | The traced sample | That, less the generator | The limit | A bare probe | Delivery over the limit |
|---|---|---|---|---|---|---|---|
| First | 30 | 281; 64,029 | 270; 57,639 | 157; 55,345 | 76; 703 | 47; 361 | 3.7; 91 |
| **Second** | 42 | **142; 1,802** | 146; 2,021 | 116; 1,968 | **62; 285** | 37; 185 | **2.3; 6.3** |

The limit is each traced delivery's own links, a bare probe of the same second over six hops and one sync, and a bare round trip for each race that it lost.

In the first, three generators were saturated, and 99% of the slowest 1% were put down to them. 246,618 deliveries and 33 changes of members had not ended when it stopped.
The second delivered all 26.1 million, and its 2.46 million saved messages were checked with no violation. The rest of this page is of the second.

## The table

Of 408,664 traced deliveries. The first two columns are means of the middle tenth and of the slowest 1%. The next three are each machine's mean.
The generator's lateness within lost races had no stage of its own yet. So some of that row may be the generator's.

| Stage | Typical | Slowest 1% | Half of the machines | 90% | The last | Why the last was last |
|---|---|---|---|---|---|---|
| Generator: late start | 5.9 | 12 | 3.0 | 43 | 57 | Its host took 41% |
| Sealing, or behind a send | 0.5 | 47 | 0.7 | 3.8 | 9.3 | Its host took 41% |
| **Lost races** | 5.4 | **1,394** | 37 | 84 | 120 | Waiting for others: it was half idle |
| Sender's link | 10.2 | 11 | 10.2 | 10.3 | 11.2 | |
| Generator: late write | 4.3 | 7 | 2.1 | 20 | 29 | Its host took 41% |
| To the gateway | 11.7 | 59 | 14 | 28 | 57 | n16, whose host took 33%, and which was 14% idle |
| **Turnstile** | 0.5 | **825** | 20 | 71 | 78 | Waiting for a shard's window |
| Checking signatures | 0.1 | 0.1 | 0.1 | 0.2 | 0.2 | |
| To the leader | 11.1 | 37 | 9.2 | 19 | 49 | n16 |
| Sequencer | 5.5 | 26 | 3.1 | 19 | 19 | **n3, whose host took 50%**, with the same work as the others |
| Replicating and syncing | 17.5 | 54 | 8.3 | 41 | 41 | n3 |
| Applying and signing | 4.9 | 18 | 1.7 | 15 | 15 | n3 |
| Waiting for witnesses | 17.3 | 23 | 18 | 22 | 22 | n3, but all four were alike |
| To the recipient's gateway | 12.2 | 28 | 11 | 22 | 25 | n16 |
| Waiting to be written | 7.0 | 20 | 3.2 | 35 | 53 | n16 |
| A failover or catching up | 0.0 | 0.6 | | | | Few deliveries had any |
| To the recipient | 11.1 | 50 | 14 | 37 | 72 | n16 |
| Generator: late read | 5.8 | 20 | 1.8 | 37 | 62 | Its host took 57% |
| Recipient's link | 10.2 | 10 | 10.2 | 10.2 | 10.3 | |
| Generator: late turn | 4.9 | 52 | 2.3 | 34 | 52 | Its host took 57% |
| Verifying and showing | 0.2 | 7 | 0.3 | 1.3 | 2.0 | Its host took 57% |
| **All** | **146** | **2,700** | | | | |

| Share of the cores' time, at the peak | Cores | Computing | In the kernel: sending and disk | Other programs, such as the tunnel | Waiting for the disk | Taken by the host | Idle |
|---|---|---|---|---|---|---|---|
| Stores | 36 | 15% | 6% | 10% | 1% | 20% | **48%** |
| Gateways | 72 | 18% | 10% | 27% | 0 | 13% | 32% |
| Witnesses | 27 | 25% | 9% | 30% | 1% | 12% | 24% |
| Generators | 254 | 32% | 7% | 6% | 0 | 25% | 29% |

| The slowest 1% waited longest for | Share | Where |
|---|---|---|
| Lost races | 61% | Their losing attempts have no trace |
| A turnstile | 35% | n16 9%, n19 8%, n7 7%, n21 6%, for 2.0 to 2.4 s. n19's host took only 5% |
| The generator | 2% | |

## What it says

- **The tail is waiting, not work, and little of it is the generator's.** Without the generator's waits p99 falls by 3%, though that leaves in those within races. Messages stood for seconds at turnstiles, on sound gateways too, while no sequencer's queue passed 250 ms and the stores were half idle.
- **A slow leader kept its shard.** n3 lost half of its time in both runs, and no leader changed. In the first run the ten slowest messages that `cluster slowest` listed were all of n3's shard, and had stood 15 to 26 s at turnstiles.
  That the second run's turnstiles waited for n3 too, and that losing attempts stood in them, is likely but was not traced.
- **A typical message spends 46 ms on four hops,** which is the hosts' doing, and 21 in the generator. Of the relay's own stages the witnesses cost most: 18 on the median leader, twice its replication.
- With no fault injected, nodes took over 8,153 devices, and 14,935 switched by themselves.

So change how they coordinate first: move a slow leader's shard, and keep a window from holding sends for ten times as long as the leader would. Then take the witnesses off the path.

## What failed, and wrong guesses

- The earlier runs had suggested that the generator made much of the tail. With enough generators its own stages hold 4% of the slowest 1%'s time.
- A first attempt put the stores on 8 GB disks. They filled while histories were loaded, four nodes stopped as they should, and `bench` waited five minutes before it gave up.
- Replacing the worst machines would not have helped. Two minutes after the first run, a store that had lost nothing lost 35%, and a gateway that had lost 46% lost 3%.
