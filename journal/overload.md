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
