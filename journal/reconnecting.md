# Reconnecting: from a lost socket to the next receipt

At full size a killed node's devices stalled for up to 5 s, and the last device of a reconnect storm took 40 s.

## One device

Four round trips open a connection. The device then waited for its sync, which costs the relay a quorum read in
every shard, before it sealed anything new. Now one that heard from its last node within 7 s seals at once. What
it missed meanwhile is like a push still on its way: the run loses a race, or is sealed again under a newer key.
A device that has just started still catches up first, since a restored copy must look for its own sends.

Idle devices spread their return over 1 s, which alone is past the target of 0.6 s for what others send them. That
is now 250 ms. With about 80 devices 20 ms away, 150 messages a second and one of four nodes killed, in three
alternating runs on 3 shared cores:

| | Longest delivery | Longest send |
|---|---|---|
| Before | 699, 706 and 1,053 ms | 157, 169 and 171 ms |
| After | 293, 404 and 409 ms | 124, 160 and 184 ms |

So the sync had cost a sender nothing measurable on an idle relay. It should matter on a busy one, which this
does not show.

TLS resumption was not built. In TLS 1.3 it saves no round trip without early data, a ticket from the dead node is
no use at the next unless all nodes share a ticket key, and the certificate check is already cached.

## A crowd

We suspected long back-offs, and counted frames instead. In `reconnect-storm.json` at scale 0.03, with cluster and
generator on 3 cores so that both are overloaded, each device made 3.9 handshakes and 2.1 syncs. A slow handshake
earned a second and a third beside it, and a slow sync was repeated after 1 s. The device was too eager.

Now a dial is hedged early only if the node has not sent a byte, an idle device hedges once, a device whose own
thread is late allows for that, and a sync is repeated after 4 s, since the relay announces those that it loses.

| One pair of runs, load average 70 to 90 | Caught up: median | Last | Sends saved: median |
|---|---|---|---|
| 0.1.0 | 35 s | 45 s | 22 s |
| After, with the relay's and the generator's own changes too | 16 s | 23 s | 1.1 s |

Such runs vary widely: others of the old dialling took 23 and 35 s in all. Capping the handshakes of a process
would have helped the generator most, but real devices share no process, so it would only have hidden the storm.

## A gateway's death at scale 1

With one of 20 gateways killed on slow hosts, the worst second's p99 was 2.5 s, against a target of 0.6, and it stayed over a second for
7 s. The other gateways took 0.4 of a core more each, and the stores' readers 0.5. But the busiest gateway's network tunnel reached 0.9 of its
one thread and that host retransmitted 6,000 to 13,000 segments a second throughout, round trips between hosts rose from 10 to 50 ms and more, and the
generators' collectors ran all the while. So that run does not say what the relay alone would need, and the target stands as missed.
