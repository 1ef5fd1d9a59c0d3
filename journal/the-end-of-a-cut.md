# The end of a cut, and other crowds

## The problem

On 48 machines, [cutting a site off](three-sites.md#a-tenth-with-a-real-cut) cost 0.76 s, and healing it 6 to 12 s for nine seconds. The emulation had shown nothing.

## What the logs said

| Guess | Evidence | |
|---|---|---|
| Links back off, and held bytes arrive together | Every link was new, and all were up within 0.7 s | Wrong |
| The lead went back while links were down | Two shards did change leader 5 s after the heal, but because theirs had fallen silent for 2.5 s. The only handover came after the load had ended | Wrong |
| Returning gateways ask for replays | The relay went from 13 cores to 36, about all that the five leaders' machines had | **The cause** |
| All devices go home at once | About 18,000 more syncs, and the generator ran 4 s late | Part of it |
| Not guessed | Messages sent long *before* the heal took up to 42 s, and catching up 36 s at p99 | A second cause |

**Replays.** Each of the eleven returning nodes was 47,000 changes behind in each shard, just under the 65,536 that a leader remembers. None had a device left, but the leader decoded every conversation to learn that, on a thread for each.
A gateway that has no answer in 2 s asks again, and that started another replay beside the first. With one gateway a site each had ended in time.

**Dials.** A device ranked all eight gateways of its own site first. So one that woke during the cut tried them all, at up to 10 s each. Those that had been taken over sought a spare the same way, so they had none, and most were in mid-dial when the site came back.

## What changed

- A gateway with no devices gets no replay. The others share one pass on one thread, and asking again keeps their progress.
- Zones take turns in a device's dials. Two failures in one zone count for all of it, for a time that doubles. Its home is first kept as a spare.

We also weighed a deadline for replays. It would have turned a slow machine into a sync of every device.

`health-system.json`, shortened, with `--scale 0.015 --rate-factor 1.4 --light --sites 12,22,30 --nodes 18 --stores 3 --shards 1 --relay-jvm=-XX:ActiveProcessorCount=2`. The leader's site is cut off for 28 s.
The last option gives a leader nearly as many replays for each thread as it had on the real machines. The changes were timed together, with those below.

| On 18 cores of a shared machine, once, in seconds | Before | After |
|---|---|---|
| The worst p99 as the cut begins | 1.1 | 1.1 |
| During it | 16.7 | 0.9 |
| After it | 5.4, and over 1.5 for nine seconds | 1.1, with the generator 1.1 late |
| Catching up, at worst | 23.2 | 6.3 |
| A change of members | 6.1 | 3.0 |
| A new device | 4.5 | **5.8** |

## Every device at once

A connection costs at least 170 µs for TLS (timed in memory), about 45 for the proof of key and about 100 in the kernel. With its spare, and six syncs of 40 µs, **a device's floor is about 0.9 ms.**

We profiled 10,800 devices that returned within a second, to three gateways and six shards, on 18 saturated cores of a shared machine. A signature took 82 µs there.

| For each device | ms |
|---|---|
| Two handshakes, of which a third is TLS | 2.4 |
| Admitting both | 0.4 |
| Answering its syncs and reads | 0.2 |
| The rest: links, writes and the compiler | 1.6 |
| **In all, against a target of 3** | **4.6** |

All had caught up after 14.3 s. No sampled send took over 100 ms from its gateway to its commit. The generator ran 4.6 s late, so nothing ever queued at the relay, and one machine cannot show what 600,000 would do.
In a second run, of a later build, all had caught up after 13.4 s. Deliveries among devices that had not dropped had a p99 of 146 ms over its 32 s, half of which were calm, and 506 at p99.9.

| Tried on TLS alone | µs | |
|---|---|---|
| As it is | 170 to 182 | |
| No session tickets; no session cache | 170; 178 | No gain |
| Without Netty's delegated tasks | 261 | Worse, or a busy moment |
| X25519 without ML-KEM | 107 | Not taken: it gives up protection against a later quantum computer |

At full size the gateways can admit devices about ten times as fast as twelve leaders can sync them (computed), so a queue of syncs will stand for tens of seconds. Three changes are for that. Tests show what each does, but none has been timed.

| Change | Without it |
|---|---|
| Syncs, and reads that nobody waits for, have their own queues and a third of a leader's cores | The key or the missing entry that a live message needs waits behind them |
| A device whose send or live message has waited 250 ms for one asks again, as *awaited* | A send waits for its device's place in the crowd |
| A leader keeps up to four times as many pushes while a crowd syncs | It keeps about 17 s, and everybody later in the queue needs a read and a signature for each conversation |

Asking again nearly doubled the syncs in that run, though each repeat is for one shard. Putting spares off until a crowd is in would save 1.4 ms a device meanwhile. We left them, since nobody waits for one and a second fault is likeliest just then.
