# Where the time goes, with streams

## The question

At full size 0.6.0's way for a message [gave 142 ms at the median and 1,802 at p99](where-the-time-goes.md). With [streams and marks](streams-and-marks.md) and the new [rule for slow leaders](../docs/replication.md#slow-nodes),
`91d1b896` gave 55 and 161, but on quieter hosts. How much of that is the code? And what do a stalled gateway, a slow leader and a killed leader cost now?

**The fall to 161 was mostly the hosts.** On the same noisy machines, with no fault, p99 was 4.1 times the limit for both old and new. The new code did better where a leader's host was starved.

## The runs

`short-shift.json --history-cap 2000 --no-rehearsal` on [75 virtual machines](../docs/benchmarking.md#several-hosts): 150,000 devices, and 40,000 messages a second from second 30 to 75. Times are in ms.
*New* is `ef58c49a`. *Old* is that with `af429b65`, `bd48eca4`, `f02463f0`, `9402acff` and `ef58c49a` (streams) and `6de5cb6e` and `3b774f46` (slow leaders) reverted.
Runs 1 to 4 followed each other on the same machines. **There is one run of each**, and `bench` found starved hosts in all.
The limit is each traced delivery's own links, a bare probe of the same second over six hops and one sync, and a bare round trip for each race that it lost.

| Run | Delivery p50; p99 | The limit | Over the limit | A bare probe | Stolen from stores, gateways, witnesses, generators | From the worst store |
|---|---|---|---|---|---|---|
| Earlier, other machines: `2c503e1d` | 142; 1,802 | 62; 285 | 2.3; 6.3 | 37; 185 | 20%, 13%, 12%, 25% | 50%, and it led |
| Earlier, other machines: `91d1b896` | 55; 161 | 37; 90 | 1.5; 1.8 | 16; 57 | 8%, 8%, 8%, 8% | 35%. It did not lead, and its log was not kept |
| 1. Old | 97; 1,951 | 56; 478 | 1.7; 4.1 | 32; 323 | 9%, 17%, 9%, 22% | 18% |
| **2. New** | **74; 1,393** | **48; 341** | **1.6; 4.1** | 25; 260 | 5%, 14%, 6%, 19% | 6% |
| 3. New, with faults | 109; 1,930 | 62; 395 | 1.8; 4.9 | 38; 321 | 17%, 15%, 8%, 18% | 57%. It gave up its shard in second 1 |
| 4. Old, with faults | 190; 10,494 | 80; 1,337 | 2.4; 7.9 | 48; 860 | 19%, 13%, 6%, 19% | 57%. It led until second 49 |

Each of the four had its 2.46 million saved messages checked, with no violation and no delivery unfinished.

| At the peak, with no fault | 1. Old | 2. New |
|---|---|---|
| Changes of leader under load | 1 | 0 |
| Waits in the leaders' queue of syncs, and the longest | 350,702, up to 250 | 1,743, up to 5 |
| Catch-ups of a gateway (`queue wait replays`), and the longest | 20, up to 500 | 3, up to 50 |
| Devices taken over; switched by themselves, in the whole run | 24,659; 64,495 | 8,295; 42,668 |

## The table of run 2

Of 393,257 traced deliveries. The first two columns are means of the middle tenth and of the slowest 1%. The next three are each machine's mean. n1 to n6 are stores, and n7 to n24 gateways.

| Stage | Typical | Slowest 1% | Half of the machines | 90% | The last | Why the last was last |
|---|---|---|---|---|---|---|
| Generator: late start | 2.6 | 2.6 | 1.2 | 10 | 18 | Its host took 32% |
| Sealing, or behind a send | 0.4 | 20 | 0.4 | 1.1 | 3.7 | Its host took 20% |
| **Lost races** | 1.4 | **1,428** | 6.6 | 49 | 253 | Waiting for others: it was half idle |
| Generator: late in races | 0.1 | 2.8 | 0.2 | 1.1 | 4.5 | Its host took 32% |
| Sender's link | 10.2 | 10 | 10.2 | 10.2 | 10.3 | |
| Generator: late write | 1.9 | 1.9 | 1.0 | 5.9 | 8.6 | Its host took 32% |
| **To the gateway** | 7.5 | **423** | 11 | 53 | 120 | n9: 30% stolen, 10% idle, 1.4 times the work |
| Turnstile | 0.0 | 128 | 0.1 | 19 | 22 | n13: 16% stolen, 13% idle |
| Checking signatures | 0.1 | 0.1 | 0.1 | 0.2 | 0.4 | |
| To the leader | 5.1 | 96 | 5.4 | 37 | 69 | n9 |
| Sequencer | 1.8 | 6.1 | 2.4 | 3.3 | 3.3 | The leaders were alike |
| Replicating and syncing | 4.8 | 3.8 | 4.4 | 4.7 | 4.7 | Alike |
| Applying and signing | 1.3 | 1.3 | 1.2 | 1.3 | 1.3 | Alike |
| Waiting for witnesses | 7.4 | 5.1 | 5.7 | 7.4 | 7.4 | Alike |
| To the recipient's gateway | 6.3 | 29 | 7.0 | 22 | 37 | n8: 50% stolen, 10% idle |
| Waiting to be written | 1.9 | 59 | 1.8 | 74 | 76 | n9 |
| **To the recipient** | 6.6 | **329** | 10 | 53 | 142 | n9 |
| Generator: late read | 2.1 | 5.4 | 0.6 | 12 | 21 | Its host took 32% |
| Recipient's link | 10.2 | 11 | 10.2 | 10.2 | 10.3 | |
| Generator: late turn | 2.1 | 6.1 | 1.2 | 8.4 | 16 | Its host took 32% |
| Verifying and showing | 0.1 | 3.1 | 0.2 | 0.5 | 1.1 | Its host took 50% |
| **All** | **74** | **2,569** | | | | |

| Share of the cores' time, at the peak | Cores | Computing | In the kernel: sending and disk | Other programs, such as the network's tunnel | Waiting for the disk | Taken by the host | Idle |
|---|---|---|---|---|---|---|---|
| Stores | 36 | 20% | 5% | 13% | 2% | 5% | 55% |
| Gateways | 72 | 17% | 10% | 27% | 0 | 14% | 32% |
| Witnesses | 27 | 25% | 8% | 32% | 1% | 6% | 28% |
| Generators | 254 | 29% | 7% | 7% | 0 | 19% | 38% |

## The faults

Gateway n18 was stopped at second 36 for 2.5 s. From 48 to 58 shard 1's leader was stopped for 40 ms at a time, with 40 between. At 65 shard 2's leader was killed.
Figures for a second are its delivery p99. Catch-ups are the upper ends of a histogram's buckets. The logs say when a leader handed over, but not which rule made it.

| | 3. New | 4. Old |
|---|---|---|
| **Stalled gateway:** worst second (the five before) | 1,974 (530 to 1,297) | 18,301 (15,909 to 17,940) |
| Leaders | None changed | None changed |
| Catching up | Within 500 | 370 to 509, by its log |
| **Slow leader:** worst second (the five before) | 3,025 (1,181 to 2,140) | 9,789 (8,602 to 12,321) |
| Leaders | n6 handed over after 2.1 s, and nothing else moved | n4, which was starved too, handed over after 1.0 s. Two other shards moved at 55 and 60. Shard 1 went back to n4 at 61, and left it at 62 |
| Catching up | Within 25 | About 270 for 17 gateways, and up to 2,804 after the later moves |
| **Killed leader:** worst second (the five before) | **4,176 (273 to 598)** | 8,643 (7,401 to 10,600) |
| Leaders | **The starved n4 was elected** after 0.23 s, and handed over to n2 2.7 s later | The node led two shards by then. n2 had them after 0.25 and 1.4 s |
| Catching up | Within 100, and 250 after the handover | Up to 363 |

Only the kill in run 3 stands clear of the noise: run 2 had seconds of up to 3,316 with no fault. The slow leader's worst second came after the handover, and its longest waits were at a starved gateway.
Run 4 was far behind before its first fault, so it prices no fault. It shows the starved leader: by second 30, p99 was 11,624, against 1,478 in run 3, where that store lost as much time and no longer led.

## What is now largest

- **Starved gateways, which keep their devices.** The hops to and from gateways are 29% of the slowest 1%'s time. Bare round trips to five gateways had a p99 of over a second, and to the stores of under 20 ms.
  No gateway sent its devices away during the peak of run 2 or 3. The rule wants one that is slower than *every* other, which is the likely reason.
- **Lost races** are 56% of that time. Losing attempts have no trace. That they crossed the same gateways is a guess.
- **An election can choose a replica that is known to be slow.** After the kill, sends stood at turnstiles for over 2.5 s, and p99 was still 1,001 nine seconds later, when the run ended.
  A shard with little traffic also goes back to that store: shard 1 did at 78 s, and left again at 86.
- A typical message spends 20 ms on its links, 26 on four hops, 9 in the generator and 7 waiting for witnesses, which is the relay's largest stage.

## What the runs do not show

- That the new code is faster with no fault. Its times are a quarter lower, but its hosts were quieter and its limit fell by about as much. The same machines are not the same conditions: n4 lost 4% in runs 1 and 2, and 57% in 3 and 4.
- What streams or the rule for slow leaders gain alone, or how much a repeat would differ.
- What a fault costs on sound machines. The three shared a run, and the workload's races of 300 senders fall at 45 and 65, the second of them with the kill.
- That the limit is the hosts' alone. Probes share the machines with the relay, so a relay that struggles may raise its own limit.
- Why one shard of run 2 saved nothing for 2,055 ms, by `bench`'s count, with no change of leader.
