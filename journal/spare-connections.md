# Losing a gateway: a spare connection, or a cheaper handshake

## The problem

In 0.4.0 a killed gateway cost 3 to 5.6 s at a fifth of the hospital. All its devices needed four round trips, a handshake and a sync at the same moment. A frozen
one cost 1.9 s even at small sizes, because each device first had to notice the silence by itself.

## Resumption

Built in `2f9fd47e0`, and taken out again. The nodes share a key for TLS 1.3 tickets, and one for a pass that rides in the upgrade request in place of the proof of key.
These are the last four rounds of `HandshakeBenchmark` in that commit, on a shared machine. They include the kernel, and closing.

| One connection | Round trips | Server | Device |
|---|---|---|---|
| In full | 4 | 502 to 521 µs | 622 to 643 µs |
| With the pass alone | 3 | 416 to 451 µs | 531 to 632 µs |
| With a resumed session too | 3 | 401 to 428 µs | 504 to 569 µs |

We had hoped for one round trip. That needs early data, which Netty does not offer, and a browser's WebSocket could use neither that nor a header. A resumed session still makes a key exchange, and
still needs a socket and a pipeline. It would also need a secret that opens every node, and it does nothing to notice a frozen gateway sooner.

The first figures for the third row were really of the second. The other node decrypted each ticket and then silently made a full handshake, because the session's context differs
between servers unless it is set. The benchmark now prints whose certificate each session shows.

## The spare

A second connection alone removes only the handshake. The rest comes from who acts:

| Step | Choice | Why |
|---|---|---|
| Noticing | The stores do. A busy gateway promises to be heard on every link each 40 ms, and is silent once most stores say so | A device cannot tell a dead node from its own Wi-Fi in under half a second. One bad link moves nobody |
| Moving | The other gateways announce those spares to the leaders, and send each `TakeOver` | No round trip to any device |
| What was lost | Each leader sends those users' pushes again, from just before it last heard the node | It has them in memory. A sync would cost every device a request to every shard |
| Being sure | The device still syncs, at a random time within a millisecond for each device taken over | A leader that has just been elected has no such memory |
| A wrong suspicion | The two connections change places, and change back after 10 s or more | It costs two syncs and no handshake, so suspicion can be quick |

Leaders never hear of an idle spare, and it is sent no deliveries.

| For 600,000 devices (projected) | Spare | Resumption |
|---|---|---|
| Sockets | 1.2 million | 600,000 |
| Memory, over all gateways | About 6 GB more, and the kernel's. Both ends of an idle connection took 7.4 KB of heap and 12 KB outside it | None |
| Idle traffic | A beat each 45 s, and a ping after 16 of them: 13,000 and 800 a second, or about 0.4 cores | None |
| A gateway of 25,000 devices dies | 25,000 small frames at once. Some 50,000 handshakes follow over a minute, with nobody waiting | 10 core-seconds of handshakes and 25,000 syncs, with everybody waiting |
| A site dies | The same for 200,000 | 84 core-seconds, and 200,000 syncs |

## What was measured

All on a shared and overloaded machine, one run each, with no violation. The first two have 48 devices and 100 messages a second.

| Fault | 0.4.0 | With spares |
|---|---|---|
| A leader that also serves devices freezes; is cut off. The longest delivery | 0.7 to 2.9 s | 0.60 s; 0.23 s |
| It runs for 50 ms in every 800; then a follower does | 5.7 s; 10 s | 0.41 s; 0.52 s. Between the two, with no fault, sends once waited 3.9 s. We suspect the shared disk, and did not trace it |
| A gateway is killed, `brief-fault.json` at 0.05. The p99 of each second | 2.1 s, at 0.03 | 0.18 s in that second, but **1.4 s** three seconds later, with the generator 0.25 s late |
| A leader that serves a third of the devices stops for 60 ms in 80, `brief-fault.json` at 0.1 | 1.8 s, in [an earlier run](slow-nodes.md) | **3.3 s**, with the generator 2.2 s late |
| The leader's site is cut off, `health-system.json` at 0.01 | 3.3 s | 1.9 s, with the generator up to 1.6 s late. Calm seconds reached 3.3 s in the same run |

The late peak in the third row came as the devices dialled new spares. After a loss they now spread that up to four times as wide, which has not been timed. [Cleaner runs](faults-to-the-millisecond.md) followed.

A comparison at scale 0.1 of spares, resumption and neither was spoiled: we ran two at once on 32 cores whose host was busy, and every run had collapsed before its fault.
It did show that starvation causes no false failovers. In the four runs that had spares and lost only a store, with deliveries tens of seconds late, single links fell quiet but no device was taken over.

In a storm of 15,000 devices on two gateways, in the same poor conditions, all had caught up after 15 s, for 2.8 relay cores over 45 s. That is at most 8.5 ms a device, chat included. Sends that reached a gateway meanwhile committed within
50 ms at p99. The generator ran 4 s late, so this says little about 600,000.

## The nearest site, and the way home

Every move that nobody waits for uses the same exchange: the better node is dialled as a spare, and the two change places. So a device returns to the node that its user ranks first, and
a cluster evens out again after a fault or a rolling restart.

A gateway says whether any store is 4 ms or more away. Only then does a device time the other zones, with five pings beside five to its own node. That costs one more handshake with three zones.
Dialling all zones at once and keeping the first to answer would settle sooner, but would triple the handshakes of a storm.

The first version went home in the middle of a race. The leader's offer went to the old connection, and a send on a slow link waited 5.5 s, which the simulation caught. A device now goes home only while it waits for nothing.

A device still picks its witness by rank and not by site. Going by the relay's zones would let a relay steer every device to one witness, and timing the witnesses would cost each device two more handshakes
for a link on which no message waits.

## A full cluster

At a quarter of the hospital, on an idle 32-core machine in turn with 0.4.0, `f651f321` had a p99 of 328, 227 and 254 ms, against 140, 90 and 101. Its generator took 3 more cores, and each run 150 s longer.
Four nodes with 20,000 descriptors have no room for about 7,000 of the spares (computed), and each of those devices kept asking, at a handshake a time: 42 times in ten minutes, in a test.
A device that is refused now waits eight times longer each time, up to ten minutes. `bench` starts enough nodes for the spares.

## What is left

- A gateway that only its devices cannot reach is still noticed by each of them alone.
- A gateway with under 30 requests a second makes no promise, so its silence shows after 0.8 s.
- If a leader and a gateway fail together, pushes that had been inside that gateway for over 50 ms wait for the sync.
