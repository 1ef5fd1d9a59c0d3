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

Only queues go on a gateway's record, and not its host's pauses, since only queues come back with the devices.

## A stall beside a slow gateway

On noisy hosts, seconds of 900 to 1,200 ms fell exactly on the stalls of gateways. A gateway that had been called slow in the last 10 s took nobody over, and after 7 s it sent its spares away.
So, by the code, the devices whose spare was there, or had been, had to notice the stall by themselves. A slow gateway now keeps its spares, and takes over from a silent one.

## What it replaced

The watch, the rests and the two grades of naming in `SlowNodes`. A slow gateway no longer tells devices to move on, turns new ones away or gives up its spares, each of which cost handshakes.
The price is that a device with no spare stays on a slow gateway until it has one, and a command that sends one message is served there.
While 0.6.0 and this release run together, they do not share verdicts, so a slow gateway may keep its devices. A silent one does not.
