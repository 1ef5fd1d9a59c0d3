# Relieving slow gateways

## The problem

[At full size](where-the-time-goes-with-streams.md), five of 18 gateways had round trips with a p99 over a second, and none lost a device. The rule named a node only if it was four times slower than the *next slowest*, so they hid each other.
That caution had a reason: [a rule that used the median](slow-nodes.md#the-first-rule-brought-the-hospital-down) once brought the hospital down. But it moved all of a gateway's devices at once, to whoever held their spares.

## Who judges

| Option | Verdict |
|---|---|
| Each device compares its connection with its spare | An idle device would have to ping both, and cannot see that a thousand others are about to choose the same gateway |
| The stores time each gateway | It would hear of a long queue sooner. But a gateway's own probes already cross the same network both ways, and so see the queue in front of Java |
| **Each node reports its delay, the meta group's leader compares it with the median, and the receivers pull** | Chosen. Only a receiver knows whether it has room, and a takeover needs no word from the slow node, no round trip to a device and no handshake |

The delay now also holds how late the threads that serve devices run, which no probe met.

## How fast, and to whom

`models/relief.py` has 18 gateways whose hosts' speeds wander, a burst of 30% every 20 s, and a judge who hears late. Each cell is the p99 of the wait at a gateway in ms, and the moves for each device in 70 s. Queues end at 3 s.
Receivers must be no slower than the median in every row but the last.

| | Calm | Five starved | Five starved, little room | All nearly full | All overloaded | One pauses | One of three pauses | One of three starved |
|---|---|---|---|---|---|---|---|---|
| Nobody moves | 8 / 0% | 3030 / 0% | 3030 / 0% | 358 / 0% | 3030 / 0% | 204 / 0% | 204 / 0% | 3030 / 0% |
| Against the next slowest, at once | 8 / 0% | 1717 / 53% | 3030 / 4% | 407 / 13% | 3030 / 4% | 11 / 6% | 20 / 33% | 2358 / 296% |
| Against the median, at once | 8 / 0% | 63 / 122% | 2903 / 602% | 3030 / 204% | 3030 / 24% | 11 / 6% | 20 / 33% | 2358 / 296% |
| By the excess | 8 / 0% | 101 / 78% | 589 / 226% | 2481 / 417% | 3030 / 12% | 11 / 6% | 20 / 33% | 143 / 109% |
| 5% a second at most | 8 / 0% | 250 / 23% | 1217 / 35% | 345 / 15% | 3030 / 4% | 202 / 5% | 202 / 32% | 404 / 48% |
| 20% at most | 8 / 0% | 155 / 46% | 452 / 75% | 490 / 71% | 3030 / 11% | 12 / 6% | 202 / 33% | 234 / 72% |
| That, with a record of 15 s | 8 / 0% | 130 / 35% | 445 / 29% | 350 / 4% | 3030 / 10% | 12 / 6% | 202 / 33% | 353 / 69% |
| **That, and faster if few are slow** | 8 / 0% | 97 / 53% | 559 / 36% | 367 / 8% | 3030 / 13% | 11 / 6% | 20 / 33% | 674 / 128% |
| That, to any much quicker gateway | 8 / 0% | 47 / 32% | 695 / 83% | 987 / 81% | 3030 / 11% | 11 / 6% | 20 / 33% | 139 / 64% |

- **Moving at once chases its tail,** as it once really did. With all nearly full it turns 358 ms into a collapse.
- **So does a rate that only follows the excess.** The delay is known a second or two late, and a queue outlasts its cause, so a gateway sheds far too much.
- **The brake that works is the receiver's record.** A gateway whose queue was long in the last 15 s or so takes nothing, not even its own devices back. That replaces the watches, the rests and the limit of one name.
- **A fixed cap is too slow for a small cluster,** where one gateway of three pauses. So the cap is high while few are slow. That costs something where one of three is starved and the others have little room.
- A cap on each receiver's growth, of 10% a second, was tried and dropped. Without the record it did not stop the chase (1,579 ms with all nearly full), and it was too slow for three gateways.

- After the run at full size below, looser rules were tried on the model, with a fleet as noisy as that run's. A limit of twice the median gave 152 ms against 168, but 1,136 against 367 with all nearly full. Ease by the median of the records gave 172 and 1,042. Neither was taken.

Only queues go on a gateway's record, and not its host's pauses, since only queues come back with the devices.

## A stall beside a slow gateway

On noisy hosts, seconds of 900 to 1,200 ms fell exactly on the stalls of gateways. A gateway that had been called slow in the last 10 s took nobody over, and after 7 s it sent its spares away.
So, by the code, the devices whose spare was there, or had been, had to notice the stall by themselves. A slow gateway now keeps its spares, and takes over from a silent one.

## What it gained

`2dab7858` and `07e46e12` took turns on a 32-core machine that ran nothing else: 0.12 of `short-shift.json` with `--light`, on 6 stores, 4 shards and 6 gateways. Two servers lost 38% and 20% of their time, and one stalled every 10 s.
The order of campaigns changed in the same commit, and the parts were not timed apart. Each cell is before and after, in ms. **Only seed 3's pair had a quiet host.**

| Seed | p99 | p99.9 | Worst second | The seconds in which a gateway stalled | Handshakes | Changes of leader | Seconds that the cores waited for the host |
|---|---|---|---|---|---|---|---|
| 1, spoiled | 1,604; 545 | 3,830; 2,249 | 5,251; 2,531 | 648; 846 | 2,164; 2,373 | 4; 6 | 175; 201 |
| 2 | 239; 251 | 506; 738 | 870; 1,099 | 210; 207 | 909; 1,183 | 8; 9 | 15; 35 |
| 3 | **227; 134** | 1,090; 415 | 1,465; 579 | 1,465, 660, 394 and 234; 255, 217, 229 and 579 | 4,968; 2,797 | 1; 1 | 2; 2 |

No promise was broken. **The targets of 300 ms for every second, and of a p99 near the calm 57, are missed.**

- Seed 3's 579 is the second stall of one gateway in 10 s. By the code, a new link is suspected only after 400 ms for its first 10 to 20 s, and any link only after twice its longest recent silence. That was left, since the same rule keeps busy hosts from elections.
- Seed 2's worst seconds are a race of 300 senders, two seconds after a store's stall and beside a slow witness. Its others over 300 ms are stalls of stores. No gateway was involved.
- Whether the handovers on noisy hosts pay is still not known. No run had them switched off.

With `brief-fault.json` at a tenth, 3 stores and 4 gateways, the worst second was 213 ms for a killed gateway (after), and 172 for a killed store (before). Each is one run, on a host that was not quiet.

**At full size** (`abb80aa8`, one run, with a fifth of all time stolen) the gateway that lost 53% kept 0.3 of the usual work. But three that lost 25 to 39% still had round trips with a p99 over a second, and kept 0.8 of it or more. So it relieves too little where the median is noisy itself.
Gateways also refused 211,858 returns in that run, so a refused device now waits 30 s, and not 2. The model still has it ask sooner.

## Coming back

**A crowd needed nothing new.** Four devices in five of `reconnect-storm.json` at a tenth returned within a second, and the last of those 12,000 had caught up after 1.8 s. Those that stayed had a p99 of 44 ms over the 25 s, where a calm second has 36 (one run, with the generator 1 s late in two seconds).
So handshakes stay as they are. Resumption [would save a fifth of one](spare-connections.md#resumption). A lower priority for their threads was not tried: on a host that other programs fill, nobody could connect.

**A heal still does far more harm than its cut.** In the [hard case](../docs/benchmarking.md#hard-cases) at `07e46e12`, the cut's worst second was 1.1 s, and the heal's 14 s (one run; 0.6.0 had [3.4 and 5.3](hard-cases-on-one-machine.md) on another machine, which was not compared).
The nodes' nine cores were full. A run at a quarter of that, on a busy machine, showed where the time goes in the first 4 s after the heal:

| Threads | Cores before | After | |
|---|---|---|---|
| Handshakes at gateways | Under 0.11 | 0.9 | A cut-off gateway tells its spares to move on. Other sites' devices heard that as the cut ended, and 1,293 of 3,770 gave up a sound spare at once. They now ask again 3 s later. The gain is not measured |
| The witnesses' owners | 0.15 | 0.75 | It lasted 12 s, and receipts waited up to 500 ms for witnesses. The guess is the returning owners' copies, which nothing paces |
| Java's compilers | 0.6 | 2.0 | |

## What it replaced

The watch, the rests and the two grades of naming in `SlowNodes`. A slow gateway no longer tells devices to move on, turns new ones away or gives up its spares, each of which cost handshakes.
The price is that a device with no spare stays on a slow gateway until it has one, and a command that sends one message is served there.
While 0.6.0 and this release run together, they do not share verdicts, so a slow gateway may keep its devices. A silent one does not.
