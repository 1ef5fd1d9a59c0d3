# The first use of memory

## The problem

On virtual machines p99 jumped to seconds, about every 15 s and with no fault. Two releases [noted that](restarting.md#measurements) and put it down to the hosts.

## How it was found

We ran `brief-fault.json --scale 0.25 --light` on 3 stores and 4 gateways of 4 cores, and read each thread's processor time every second. In each bad spell the time from a frame to its
commit went from 20 ms to between 300 and 1,000, on all gateways at once, so the cause was on the leader. Its three busiest threads were then in the kernel, with almost no page faults:

| Share of a core | Applying | Sequencer | Links | Frame to commit, mean |
|---|---|---|---|---|
| The second before a spell: own code, kernel | 27%, 2% | 21%, 3% | 17%, 10% | 20 ms |
| In it | 26%, 48% | 23%, 46% | 14%, 28% | 492 ms |

Few faults that take long are faults of huge pages. The leader made 280 MB of garbage a second, and a cycle of the collector came every 15 s. While the load rose, each
cycle therefore ended deeper in the heap than the last, on pages that had never been used. That is about 100 huge pages a second for a whole core, or 10 ms each (computed): the host
has to find 512 small pages for each. The spells ended with a cycle, which sent allocation back to pages that were known.

A real hospital has just that load. The night is quiet, Shenandoah gives unused memory back after five minutes, and then the shift changes.

## Options

| Option | |
|---|---|
| Collect more often | The used part would still grow with the load, and a cycle takes up to a core for a second. Not built |
| Small pages | The same memory has to be found, in 512 times as many faults. A killed node also [closes its sockets four times later](reconnecting.md). Not built |
| Touch the heap from a background thread | No delay at the start. But Java does not say where its heap is, so it needs a native call and a search of `/proc`. Not built |
| **Take and touch the whole heap at the start** | Two options of Java. It also stops the giving back |

A trial cluster on one machine does without, or `chainmail up` would take 18 GB.

## What it gains

These runs were on the same machines, one after the other. In the last the generators' heaps were touched too, which cannot change the leader's figures.

| The leader's heap | Longest stall of the shard | Frame to commit, worst second's mean | Delivery p99 |
|---|---|---|---|
| Not touched | 439 ms | 877 ms | 1,868 ms |
| Not touched | | 1,085 ms | Up to 4.9 s in a second |
| **Touched** | 42 ms | 48 ms | 310 ms, with the generator 50 ms late |

## Wrong guesses

- **"The overload control turns a short stall into a long one."** Sends did wait at the turnstiles in each spell, but only after commits had slowed.
- **"It is the collector."** Its cycles had the same period, but they ended the spells. With the heap touched, a cycle adds 5 to 20 ms to a commit for a second.
- The [runs at full size](full-size-again.md) had passed these options by hand, so the default was never seen to be wrong there.
