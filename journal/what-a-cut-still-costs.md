# What a cut still costs

[A third of the health system](a-third-with-a-cut.md) left three waits unexplained: deliveries of 3.6 s, requests that stood for seconds at gateways, and changes of members of 27 s.
This is what its logs and the code show.

## A small run of the later code

`health-system.json`, shortened, without races and with about seven times the changes of members, at `--scale 0.008 --sites 12,22,30`, with 6 gateways, 3 stores and 12 witnesses.
The leader's site was cut off for 28 s. It ran once, at `7709697e`, on 18 cores of a shared machine.

| At worst | Seconds | Target |
|---|---|---|
| A second's delivery p99 | 0.99 | 1.5 |
| A new device | 3.1 | 5 |
| Catching up | 4.4 | 5 |
| A change of members | **6.2,** and 5.6 at p99 of 423 | 5 |

## Likely causes

**The 3.6 s.** From the third second of the cut to the ninth, the slowest commit was always at one gateway. Its own queue of deliveries was up to 1 s long, and its host took 12% of its time.
It served enough devices to set a p99, but the report cannot prove that it did.

**The turnstiles.** A gateway spreads the syncs after a takeover over a millisecond for each device that it takes from *one* node. Nine nodes were lost, so 80,000 devices asked four shards within 0.7 s (computed), and the queue stood for 9 s.
Devices that had really been away waited in the same queue. At full size each leader would get three times as many.

**Changes of members.** A device doubts a silent witness after 2 s, and then dials one more every 1.2 s. A third of those lie in the lost site too, so two unlucky dials take it past 5 s.

**Deliveries of 3 to 5 s when a leader that serves devices fails.** Only the leader that sent a push repeats it after a takeover, and the next leader replays only what the *new* gateway had not seen.
So a push that dies with both its gateway and its leader waits for the device's sync. The spread of those syncs fits [the waits that we saw](faults-to-the-millisecond.md).

## Remedies

These went in with [later changes](sends-behind-a-takeover.md). None was timed by itself.

| Remedy | Its price |
|---|---|
| Two lost nodes of a zone stand for the whole site, and the spread allows each shard eight syncs a millisecond | Devices wait 10 s at most, so at full size a queue would remain |
| After a takeover, a gateway asks the next leader to replay from 50 ms earlier | Sends wait for that replay |
| Each silent witness shortens the wait before the next is dialled, up to eight | More handshakes when the device's own link stalls |

We also weighed taking late pushes from the connection that a device has just left. A lying spare could then make the device distrust the node that serves it.
