# Where the time goes, with credit and early words

## The questions

[Credit](credit.md), [relief for gateways](relieving-gateways.md), [early words](early-words.md) and [cheaper witnesses](witness-per-message.md) all changed a message's way.
What is now left of the slowest 1% at full size, and what gives first at twice the peak? Only many machines carry that load, and lose their time unevenly.

**At the peak p99 was 154 ms, which is 1.9 times the limit of that run.** [An earlier run](where-the-time-goes-with-streams.md) on hosts about as quiet had 161 and 1.8, so no gain in p99 is shown.
The relay took 25.6 cores against 29.2, on other machines. **Twice the peak is more than 18 gateways of four cores can carry.**

## The runs

`--history-cap 2000 --no-rehearsal` on [virtual machines](../docs/benchmarking.md#several-hosts), whose network is a tunnel that uses their own cores. **There is one run of each**, none beside an older build, and none had a violation. Times are in ms.
The limit is each traced delivery's own links, a bare probe of the same second over six hops and one sync, and a bare round trip for each race that it lost.

| Run | Build | Delivery p50; p99 | Less the generator | The limit | Stolen from stores, gateways, witnesses, generators | Relay; witness cores |
|---|---|---|---|---|---|---|
| 1. A quarter on one shard, half as browsers | `46c3426f` | 49; 137 | 47; 130 | 33; 72 | 4%, 2%, 8%, 3% | 7.5; 2.6 |
| 2. The hospital, with faults | `abb80aa8` | 162; 13,066 | 142; 1,801 | 74; 504 | 21%, 18%, 19%, 20% | 29.7; 10.0 |
| 3. A quarter, with faults | `d0bdd67c` | 40; 184 | 38; 139 | 30; 75 | 0, 2%, 7%, 12% | 6.6; 1.9 |
| **4. The hospital** | `9fd46cdb` | **50; 154** | **47; 143** | **35; 81** | 5%, 7%, 4%, 11% | **25.6; 8.1** |
| 5. A rising rate, on the machines of 4 | `9fd46cdb` | [Below](#a-rising-rate) | | | 12%, 9%, 11%, 7% | |

Run 2 is void: one generator of six cores lost half of its time and fell 34 s behind. Runs 4 and 5 gave generators eight, and one that lost 48% kept up.
Run 2 still showed that a leader which lost 53% kept its shard for 45 s, and that three gateways with round trips of over a second kept most of their devices. Stolen time now counts against a leader.

## The table of run 4

Of 412,855 traced deliveries. The first two columns are means of the middle tenth and of the slowest 1%. The next three are each machine's mean. n1 to n6 are stores, and n7 to n24 gateways.

| Stage | Typical | Slowest 1% | Half of the machines | 90% | The last | Which was last |
|---|---|---|---|---|---|---|
| Generator: late start | 0.6 | 2.1 | 0.5 | 1.5 | 2.5 | worker 40, 21% stolen, 39% idle |
| Sealing, or behind a send | 0.3 | 1.2 | 0.3 | 0.5 | 0.9 | worker 40, 21% stolen, 39% idle |
| Lost races | 0.1 | 38.7 | 1.5 | 3.1 | 11.5 | worker 40, 21% stolen, 39% idle |
| Generator: late in races | 0.0 | 3.4 | 0.0 | 0.1 | 1.2 | worker 40, 21% stolen, 39% idle |
| Sender's link | 10.2 | 10.6 | 10.2 | 10.2 | 10.3 | worker 28, 12% stolen, 52% idle |
| Generator: late write | 0.7 | 1.9 | 0.6 | 1.8 | 2.5 | worker 40, 21% stolen, 39% idle |
| To the gateway | 3.5 | 8.5 | 3.1 | 5.5 | 6.6 | worker 27, 48% stolen, 24% idle |
| Turnstile | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | n17, 25% stolen, 32% idle |
| Checking signatures | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | n19, 5% stolen, 34% idle |
| To the leader | 2.7 | 9.3 | 2.4 | 5.2 | 5.3 | n17, 25% stolen, 32% idle |
| Sequencer | 1.6 | 13.4 | 1.4 | 4.9 | 4.9 | n2, 13% stolen, 32% idle |
| Replicating and syncing | 4.3 | 27.3 | 4.1 | 13.2 | 13.2 | n2, 13% stolen, 32% idle |
| Applying and signing | 1.0 | 10.7 | 1.0 | 4.5 | 4.5 | n2, 13% stolen, 32% idle |
| Waiting for witnesses | 5.4 | 20.7 | 5.5 | 9.7 | 9.7 | n2, 13% stolen, 32% idle |
| To the recipient's gateway | 4.1 | 11.7 | 3.9 | 6.5 | 6.7 | n17, 25% stolen, 32% idle |
| Waiting to be written | 0.9 | 1.9 | 0.8 | 1.7 | 1.9 | n16, 20% stolen, 29% idle |
| A failover or catching up | 0.0 | 0.4 | 135.8 | 140.9 | 143.2 | n8, 2% stolen, 47% idle |
| To the recipient | 3.2 | 34.5 | 3.4 | 4.4 | 14.7 | worker 26, 36% stolen, 35% idle |
| Generator: late read | 0.2 | 6.7 | 0.1 | 1.5 | 4.7 | worker 26, 36% stolen, 35% idle |
| Recipient's link | 10.2 | 11.2 | 10.2 | 10.2 | 10.2 | worker 14, 20% stolen, 50% idle |
| Generator: late turn | 0.7 | 5.2 | 0.6 | 1.7 | 3.3 | worker 26, 36% stolen, 35% idle |
| Verifying and showing | 0.1 | 1.2 | 0.1 | 0.1 | 0.2 | worker 26, 36% stolen, 35% idle |
| **All** | **49.8** | **220.4** | | | | |

| Share of the cores' time, at the peak | Cores | Computing | In the kernel: sending and disk | Other programs, such as the tunnel | Waiting for the disk | Taken by the host | Idle |
|---|---|---|---|---|---|---|---|
| Stores | 36 | 21% | 7% | 13% | 2% | 5% | 53% |
| Gateways | 72 | 14% | 9% | 28% | 0 | 7% | 42% |
| Witnesses | 27 | 23% | 7% | 32% | 1% | 4% | 33% |
| Generators | 336 | 21% | 7% | 3% | 0 | 11% | 57% |

**One leader made over half of the slowest 1% late.** n2 lost 13% of its time, and took three to four times as long as the median leader in each of its own stages but the wait for witnesses. No traced send waited at a turnstile.
Receipts still wait 5.4 ms for witnesses after the commit, against 1.8 in run 3. At full size the witnesses' machines are the busiest, and a third of their time is the tunnel's. That this is the cause is a guess.

## A rising rate

| Phase | Offered; saved a second | Delivery p50; p99 | Relay cores |
|---|---|---|---|
| The peak | 40,000; 40,009 | 47; 111 | 25.4 |
| Half again | 60,000; 59,727 | 86; 617 | 34.1 |
| Twice | 80,000; **63,168** | 1,837; **30,065** | 43.4 |
| The peak again, for 25 s | 40,000; 50,102 | 391; 19,399 | 37.7 |

0.6.0's 77,000 a second and 7.4 s were on 27 gateways and 18 witnesses, so the two do not compare. Here bare round trips to five gateways took over a second at p99, and a bare probe 4.6 s: their tunnels were full.
The leaders' queues of sends stayed under 0.5 s, and the backlog stood at the gateways, as meant. Three things made it worse, and are open:

- 45,360 devices were taken over and 84,884 switched by themselves, though no gateway had room. There were 8 changes of leader.
- Half of the slowest 1%'s time was in "verifying and showing", which includes waiting for entries that a device missed. While sends run low on credit, awaited reads get the least. That they starved is a guess.
- Lost races were a third of that time.

## Faults, in run 3

A gateway was stopped for 2 s, and the worst second's p99 was 312, with no change of leader. The leader was killed, and another led about 170 ms later. The worst second was 369, and the new leader used 3.8 cores in its first second.

## What the stores spend

By async-profiler in run 1, a leader of 10,000 messages a second took 1.4 cores, and each follower 0.5. The leader's were links 20%, applying 19%, links to witnesses 14%, sequencing 14%, reads 8% and learning digests 7%. No method took over 6%.
A gateway's were the kernel's send 24%, signatures 15%, TLS 14%, and sealing for the half that were browsers 6%. Neither has a part whose removal would reach 4 and 12 cores for the hospital.

Corretto's AES-GCM sealed a push in 0.86 µs against the JDK's 1.1 to 1.5, with 1.0 KB of garbage against 2.4. It is for Linux only, so it was not taken.

**A process's `write_bytes` overstates its logs.** The kernel counts a whole cached folio for each small write into it. In a file that was zeroed a megabyte at a time, 9 KB appends counted as 741 KB each, and as 13 KB if it was zeroed in pages. Both took the same time to write and sync.
A store's log wrote 3 MB a second and was charged 74. [The disk got the same bytes](lodging-beside-a-crowd.md#bytes-that-were-never-written) either way.

## Noisy hosts on one machine

0.6.0 and `beb4c916` took turns on a 32-core machine that ran nothing else: 0.12 of the hospital on 6 stores, 4 shards and 6 gateways. Two servers lost 38% and 20% of their time, and one stalled every 10 s.
Each cell is 0.6.0 and then the new build, each with its own generator. No run had a violation.

| Seed | p99 | Worst second | Changes of leader | Devices taken over | Relay cores | Seconds that the cores waited for the host |
|---|---|---|---|---|---|---|
| 1, with 0.6.0's run spoiled | 244; 322 | 1,004; 1,492 | 1; 3 | 6,065; 17,142 | 9.3; 10.2 | 68; 7 |
| 2 | 142; 180 | 379; 563 | 3; 10 | 3,034; 12,738 | 9.4; 9.8 | 2; 1 |
| 3 | 370; 163 | 967; 478 | 0; 2 | 9,769; 26,077 | 8.6; 9.4 | 1; 1 |

**Two seeds of three are worse, and none meets the targets** of no second over 300 ms and a p99 within a half of the calm one, which was 53 to 57 in earlier runs.
Stalls of gateways cost 224 to 478 ms where they cost up to 1,004. But the worst seconds of seeds 1 and 2 are a race of 300 senders and a store's stall, and both are worse than in 0.6.0.
Leaders and devices move far more often. Whether that pays has not been timed.
