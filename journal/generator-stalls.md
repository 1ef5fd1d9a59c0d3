# The generator's stalls, and a third round on its cost

At a quarter of the hospital the generator took 13 cores and ran 9 to 20 ms late at p99, which was much of the reported p99 of deliveries.
This round removed the stalls that came from the collector, and a sixth of the cost. **The four aims of [the second round](delivery-cost.md#the-second-round) are still missed.**

## Result

`749bfdab` ran in turn with itself plus the four changes below, so the relay was the same, three times each on an idle 32-core AMD EPYC virtual machine.
The host was busy during the first run of the old generator. No run broke a promise.

```sh
./chainmail bench workloads/short-shift.json --scale 0.25 --worker-threads 3 --history-cap 2000 --no-rehearsal
```

| | Before | After | Aim |
|---|---|---|---|
| Generator's CPU for a delivery, µs | 92.3, 87.5, 89.3 | 74.2, 73.4, 73.1 | 40 |
| Lateness p99, ms | 20.4, 12.4, 9.2 | 5.5, 7.2, 5.3 | 2 |
| Lateness p99.9, ms | 56, 33, 27 | 29, 36, 24 | |
| Heap a device, KB | 123, 119, 120 | 115, 115, 115 | 30 |
| Enrolling, loading and connecting, s | 100, 65, 63 | 63, 64, 63 | 40 |
| Delivery p50, ms | 33.4, 32.0, 31.3 | 30.3, 30.6, 30.1 | |
| Delivery p99, ms | 153.5, 93.9, 76.6 | 68.1, 77.5, 63.8 | |
| Generator's cores | 13.7, 13.0, 13.2 | 11.0, 10.9, 10.8 | |
| Relay's cores | 8.10, 7.71, 7.80 | 7.82, 7.70, 7.77 | |

The medians of frames and bytes agreed within 4% for every kind that had over 300 frames, but for one. There were 8% more notices of granted keys, which are a 700th of all frames.

## What was changed

The changes were not timed one by one. The evidence here is from the collector's log and from profiles at scale 0.03 on a busy machine, one run each.

| Change | Evidence |
|---|---|
| The collector does not pace, has no 15 s timer, and leaves old objects alone until they fill half the heap | With a heap of 3 GB, the pacer put threads to sleep for 0.3 to 0.9 s in a cycle while over a fifth of the heap was free. At a quarter, the old generator traced its old objects once or twice in the peak, and the new one never did |
| A busy device follows pushes in its other conversations | A loop that fell behind kept its devices waiting, so their pushes all went through their cores, and it fell further behind |
| A signature that any worker of the machine has made or checked is not checked again. The table is a mapped file of 8 MB | Checking entries fell from over 4% of the profile to nearly nothing, with one worker. With five, each had repeated the check |
| Frames are decrypted as they are read, and a worker keeps one copy of each | Garbage fell from 9.2 to 6.8 KB a delivery |

The table holds only signatures that are valid for their exact key and message, so an altered one is still checked and refused. Full devices do not use it.
Threads no longer wait for each other's checks, since only receipts are left to check.

## What still makes it late

In most seconds the lateness is now 1 to 3 ms at p99. It is 5 to 24 ms in about ten seconds, which are the same in every run, and 26 to 57 ms in the second of the first race, whose code is not yet compiled.
The ten match the number of changes to wards' members, though we did not match them by time. With 0.9 such changes a second on three loops, the lateness was 78 ms at p99.
Each makes a ward's several hundred devices open a wrap at one moment. That was a tenth of that profile, and two fifths of it filled in the stack traces of trial decryptions that failed.
Giving such frames a long turn, behind brief work, has not been tried.

At full size the lateness was [2.5 to 3.9 s at p99.9](full-size-again.md). That was not reproduced on an idle machine, and its cause is not known. A turn is counted as late only once it has waited a second,
so one worker that lacks CPU for a while gives just that shape, and it did so here on a crowded machine. Each worker now keeps a `gc.log`, which can tell that from a pause.

## Where the rest goes

This is one worker at scale 0.03 on a busy machine. With five workers the first pass has a larger share, since each repeats it.

| Share of the CPU | |
|---|---|
| 21% | Reading: the kernel 9, TLS 6, and Netty and the link 6 |
| 18% | Sending in the core, and taking the sender's own echo. Signing is 2 of that |
| 10% | Writing: TLS and Netty 5, and the kernel 5 |
| 9% | Full devices |
| 8% | The first device's pass through the core |
| 7% | Rounds with the witness |
| 5% | Following a push |
| 4% each | Devices' timers, the collector, and the compiler |

Sockets, TLS, sending and the witness make up 56%, which is 41 µs, and the generator may not spare any of them. So 40 µs is out of reach.

At scale 0.03 the heap is 83 KB a device. By its classes, about half is the 20 preloaded conversations for each device, at about 2 KB each, and the rest is the devices, their connections and the schedule.
At a quarter, each conversation is held by every worker with a member. Packing them would leave about 65 KB (computed), but each would be unpacked and promoted during the timed seconds, so it was not built.

Set-up at a quarter takes 4 s to enrol, 36 to 38 s to load and 23 to 25 s to connect. At scale 0.03 the nodes used 43% of its CPU, the worker 34% and the witness 16%, and a third of the worker's was the compiler.
Nothing was changed there.

## A second look at the second round

A model that had not written the second round's generator read its changes, and ran `304855e9`, the old generator with frame counts, beside `9bc1e11e`. `44ab98a0` counts no frames.
The two ran side by side on a busy machine, three times, on `short-shift.json` at scale 0.02 with a small storm, races of 60, two joins and less traffic in the pinned wards.

| Medians | New against old |
|---|---|
| All frames, and all bytes | +0.8%, -0.1% |
| Relay's cores | -2.8%, on a machine too busy for that to be a timing |
| Deliveries, appends, pings, reads, syncs, offers, wishes and fetches of keys, lookups, and the witness | Within 5% |
| Answers to pings, and the bytes of heads, keys and grants | 5 to 7% apart, which is within the old generator's own range |
| Notices of granted keys | +21%, also within that range |

The judge lost no check. The reading found three ways in which the generator is kinder, of which the first two were already on record:

- Fewer devices are full, and they are the slowest recipients.
- Most deliveries are not decrypted by their own device.
- A device that follows a push does not ask whether the node that signed it is revoked. No workload revokes a node.

## The figure for disk

The report gave the growth of the nodes' folders for each message. Logs are cut and files are compacted at their own times, so it ranged from -25 to over 5,000 bytes.
It was removed. [Measuring a compacted store](load-generator.md#disk-once-compacted) gives a figure that means something.
