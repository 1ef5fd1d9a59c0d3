# Why a quarter got slower than in 0.4.0

One cause was found and removed: the generator unpacked its conversations during the peak. **That does not close the gap in cores, and the target of 28 and 50 ms is still missed.**
The rest seems to be the price of spare connections, short pushes and a second owner at the witness, on a machine with no slack.

## The problem

This is `short-shift.json --scale 0.25 --history-cap 2000 --no-rehearsal`, in turn on an idle 32-core machine, after [the kinder generator was taken back](the-slowest-percent.md#taken-back). Times are in ms.

| | 0.4.0 | `6a1d62da` |
|---|---|---|
| Delivery p50 | 35.7, 35.6, 33.1 | 37.9, 36.3, 37.0 |
| p99 | 175, 107, 88 | 180, 259, 216 |
| The slower race of 300 | 720, 427, 598 | 895, 522, 558 |
| Generator late, p99 | 10 to 24 | 30 to 37 |
| Relay cores | 7.9 to 8.3 | 7.7 |
| Witness cores | 1.5 to 1.7 | 2.2 to 2.5 |
| Generator cores | 12.1 to 12.8 | 14.4 |
| Nodes, shards, workers | 4, 2, 5 | 5, 1, 7 |

## What was tried

One run each, in this order, on another such machine and without 0.4.0 beside them. None broke a promise. The first had the busiest host: its processors waited for 9 s in all, against 1 s.

| | p50 | p99 | p99.9 | Slower race | Cores: relay, witness, generator | Of those, the workers' collectors |
|---|---|---|---|---|---|---|
| As it was | 42.8 | 610 | 1,176 | 983 | 7.9, 2.3, 15.5 | 1.50 |
| **No packed conversations** | 34.9 | 197 | 371 | 510 | 7.6, 2.1, 13.9 | **0.70** |
| No forwarding at once (`mayLeaveAlone`), and no holding in a `Shortage` | 35.4 | 155 | 255 | 536 | 7.4, 2.1, 14.3 | 1.05 |
| `--shards 2 --worker-threads 2`, which is nearer 0.4.0's layout | 34.8 | 292 | 795 | 603 | 8.2, 1.9, 13.2 | 1.09 |

Unchanged code has given a p99 of 180 to 610, so **these runs show no gain in p99 for any row.** The relay's two rules stay, since each has [its own](hand-offs.md) [measurements](short-of-processor.md). Their row is worth repeating.
Fewer loops save about a core, but fall further behind while they collect. The longer waits in races (`bc546ac8`, `9c8cbd10`) were not timed alone, since races are about level with 0.4.0's.

## Packed conversations

Two workers' logs were read in each run. Every second with a p99 over 200 ms was a race's, or lay within two seconds of a collection. In the last three runs most other seconds had 50 to 100.

`ce1b4238` kept unused conversations as bytes. Most messages go to a conversation that has had none, so each worker with a member built its objects during the peak, and the collector then traced and moved them.
0.4.0 does that before time 0. [An earlier entry](generator-stalls.md#where-the-rest-goes) had rejected packing for this very reason.

| Two workers, in the 45 s of the peak | Packed, three runs | Not packed |
|---|---|---|
| Collections of each | 2 to 5 | 2 |
| Marking in one, s | 0.3 to 2.1 | 0.3 to 0.6 |

So it is reverted. The price is the heap that it saved: 149 KB a device in place of 104. [The run with a million devices](the-whole-health-system.md) was made before the revert.

## Where the other cores went

Both versions were profiled at a tenth, with three witnesses and three workers. The host took 31% of the time from the new one, which fell far behind, and 11% from 0.4.0. **So these are only rough shares.**

| New since 0.4.0 | Share |
|---|---|
| Expanding short pushes | 14% of a worker's garbage, and 3% of its time |
| Unpacking conversations | 7% of its garbage |
| The second owner judges each report again | 11% of a witness's time |

Spare connections were not profiled apart. But under a limit of 20,000 open files they make seven workers out of five, and each repeats a message's first pass, compiles and collects.
That makes 14 collecting threads at once in place of 10, on about eight free cores.

## Less garbage on devices

Buffers for entries and for a short push's receipt now have their exact size, so they are not copied. This is a loop over one message with a body of 200 bytes, and the output is the same.

| Bytes allocated | Before | After |
|---|---|---|
| Expanding a short push | 6,224 | 5,040 |
| Encoding an entry | 1,168 | 552 |

That is about 2% of a worker's garbage (computed), too little to see in a run. A report to the witness now hashes its statement once, which was not timed.

Not built: hashing into a kept buffer, and parsing the relay's frames in place. Each is 4% of the garbage. The first needs another call in the browser's SHA-256, and the second keeps whole frames alive.
