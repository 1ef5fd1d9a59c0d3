# Where work waits in a surge

## The problem

At twice the peak, saves fell from 72,000 to 38,000 a second, and had not recovered 45 s after the surge. A shard's
queues held seconds of work, so devices timed out and repeated. Each repeat cost a signature check, and a read if its
run had landed meanwhile, so the work grew with the backlog.

## Options

| Option | |
|---|---|
| Refuse when a queue is full, or when a gateway's deliveries run late | What 0.1.0 did. The refused come back, and neither sign notices a saturated network between nodes |
| Slower repeats on devices | Bounds one device, and not 150,000 together |
| **Let requests wait at the gateway, behind a window that follows the delay** | Nothing is spent on what waits, and a repeat only replaces it |

The window is measured by probes that follow the requests through the link, the sequencer, the commit and the gateway's
own deliveries. So it finds whichever is slowest, and nobody has to guess which that will be.

## A slow disk is not a full queue

On a shared machine, a stall of two seconds at a tenth of the hospital left a backlog that drained for 20 s, and deliveries
of up to 20 s. Whether the window caused that was not isolated, but a simulation showed that it could. It took all delay for
a queue, so if each commit took 250 ms it fell to 8 requests, and stayed there until the quickest round trip was forgotten,
10 to 20 s later.

| Option | |
|---|---|
| Forget the quickest round trip sooner | A true overload then passes for the path within seconds, and the queues fill |
| Take the delay for the path if shrinking does not lower it | A slow disk's delays vary too much to tell |
| **Keep room for the rate of the last calm second, at any delay up to 400 ms** | A surge is above that rate, so it is still held back |

Only the last was built. Its price is that a load which creeps up to the shard's limit can fill its queues for half a
second. `TurnstileTest` has the slow disk and the surge.

## A full network

At full size the surge still collapsed. Twenty seconds after it the median was 71 ms, and p99 was 14.6 s and fell by a second each second.
That slope means that some devices were stuck until one moment, which was 4 s after the load ended. The logs and threads' times show this much:

- Gateways' tunnels dropped packets. Within 12 s, 25 links to stores had been dropped as silent, and two shards had changed leader.
- A replica remembered 1.2 s of a surge, so such a break could make all of a gateway's devices sync.
- The store that was left with two shards spent one to two cores on its readers for 50 s, and that ended at the same moment as the tail.

A device that was told to sync sent nothing until it had, so we take the tail to be sends behind a queue of syncs. Nothing counted syncs then, so that is an inference.
Meanwhile each waiting run cost a ping, a pong and a repeat every second or few.

The generator had a share too. It dealt turns by strict priority, so a saturated loop starved handshakes and batches until the load ended, with the same
slope. One run at a fifth of the size showed devices 50 s behind beside an idle relay. A turn that has waited a second now goes first, and counts as lateness.

| Option | |
|---|---|
| Serve first the syncs of devices that have something to send | In a surge that is all of them |
| **A device that has stayed in touch seals without waiting for its sync** | It knows no less than if the pushes were slow, which a relay can always make them. One that has just started still waits |
| Longer waits before a repeat | They would also slow the repair of a run that is really lost |
| **The ping before a repeat is answered once the run has left the gateway** | Three packets however long it waits |
| A least gap between writes to a socket | On paper, 80 ms saves 14% of the packets at eight pushes a second |
| **Hold a socket's first push, and send all that has come by then** | The same 80 ms saves 39%, and 250 ms saves 67% |

We first held pushes only while sends queued at the turnstiles. But when another gateway died at full size, the one that collapsed had a ping of 75 ms, at which a
window still keeps room for its usual rate, so nothing need queue there. Probes now also give their time in transit, and the least of those over 400 ms is the standing queue.

`lab/capped` reproduces the collapse with 3,000 devices, as [a drill](load-generator.md#drills) shows. The surge offers 1,600 sends a second. These ran on
a shared machine with a load of 50 or more on 32 cores, once each, so only large differences count. *Before* is the parent of `6c23be1a`.

| | Saves a second in the surge | Its delivery p99 | p99 in the next 20 s | Repeats that reached a leader | The generator's lateness, p99 |
|---|---|---|---|---|---|
| Before | 928 | 24 s | 16 s | 5,422 | 6 ms |
| After, beside it, with the queue judged over 12 probes | 1,588 | 1.0 s | 0.27 s | 20 | 18 ms |
| Over 400 ms (`fdc1e873`), so that a race or a pause holds nothing | 1,582 | 1.7 s | 0.30 s | 33 | 10 ms |
| And no hold for waits under 200 ms (`6e837c7b`) | 1,481 | 8.9 s | 1.4 s | 121 | 2,646 ms: spoiled |

A further pair ran at a load over 130, and both fell far behind: 328 and 622 saves a second. So the last threshold has no clean run.

The changes were not measured apart, and *before* already had [cheap syncs](reconnecting.md#what-a-return-costs-the-stores). At a calm peak, a gateway with 26,000 pushes a second held none of 1.6 million. Behind a host that stalled it, it held a quarter.
Links that fall silent in a full network are still dropped.
