# What a delivery costs a device

Two rounds of work are described here. [The second](#the-second-round) names the yardstick for changes to the relay, and [generator-stalls.md](generator-stalls.md) has today's figures.

## The problem

The load generator runs real device cores, so their work is part of every published p99, and it needs 100 cores at full size. The aim was half
the CPU for each delivery, and a smaller heap. Both were missed.

## Where it goes

One profile of shift change at scale 0.03, before the changes, on a busy machine where a delivery took 149 µs.

| Share | |
|---|---|
| 31% | Sockets, TLS, parsing and the emulated links |
| 22% | The 1% of devices that are full: SQLite, their own signature checks, and the list of conversations |
| 20% | A push in the core, of which opening the body is 3 points and signatures 3 |
| 8% | Sending |
| 7% | The collector and the compiler |
| 4% | Reports to the witness |

In the core no method had over 2% for itself. Most that show only load a field, since each delivery wakes a device whose memory is cold.

## What was changed

| Where | |
|---|---|
| Opening a body | [Another library's cipher](message-keys.md#what-a-new-key-costs), and a shorter HMAC |
| Every step | Timers, the members and the revocation list are not looked at unless something is due |
| SQLite | A step that does not use the store takes no lock. The data key is checked only after another process has written. Small notes are remembered. A ward's state, some 50 KB, is written every 32 entries and not with each |
| The generator | A full device lists a conversation in one step, as the app does. It still had a thread that asked five times. Workers use huge pages |

## Result

`4201a964` and `485efd81`, which also has that morning's changes to the relay and the generator, ran in turn, three times each, on an idle 32-core AMD EPYC.
The three rows ran side by side on their own cores, without rehearsal. Shift change was at `--scale 0.02 --history-cap 500`, without races, joins or storms,
for 20 s after 20 s of warm-up. The races were 12 of `ward-race.json`'s, 2 s apart, after 8. The `--light` rows had no huge pages, so they lack both of those changes to the generator.

| Generator's CPU for a delivery, µs | Before | After |
|---|---|---|
| Shift change | 92.9 to 100.1 | 78.4 to 83.0 |
| The same with `--light` | 77.1 to 79.1 | 71.8 to 77.1 |
| Races with `--light` | 8.4 to 8.7 | 7.4 to 8.0 |

The median race was delivered in 401 to 440 ms, against 447 to 475. The live heap did not change: 107 KB a device at scale 0.03, full devices and the judge's
books included. By its classes, most of it is the 20 preloaded conversations for each device, which a real device keeps on disk.

## Wrong guesses

- **"Opening the body is the cost."** It is a third of a delivery in a race, and 3% on an ordinary day. A key for each message still costs about twice
  what the epoch's key did, by the sum of its parts' benchmarks. Only a construction of our own came close to that, and it was withdrawn.
- **"Removing a cache miss saves its time."** Some only moved to the next method that touched the same object.

## One delivery that never came

One run of `slow-devices.json` at scale 0.05 left 1 of 1.44 million deliveries unfinished, and its report was not kept. The same workload again left none,
and neither did 1.2 million deliveries with 707 changes of members and a minute's rest at the end. But in both the slowest took 39 s, behind links that stall, and a
run waits only 30 s. That is the likely cause.

Reading the code found one other way. A device waits 3 s for a key before it announces a message without its text, and a stall of its own link used those up.
The time that its questions to the relay take no longer counts.

## The second round

A quarter of the hospital did not fit on one 32-core machine, so nobody could see the relay's p99. The aims were 40 µs a delivery, 30 KB a device, 40 s of set-up,
and lateness under 2 ms at p99. A quarter now fits. **All four figures were missed.**

### Sparing the core

The same delivery costs 7 µs in a race and over 100 on an ordinary day, so the cost is cold memory and cold code, and not work. What helps is to touch less.

| Option | |
|---|---|
| Make the core's path shorter | The first round did, and gained a sixth. No method is left with 2% |
| Keep a device's pushes, and give them to its core in a batch | The device's own fields are then warm, but each conversation is as cold as before, and a gap would be noticed late. Not built |
| Write a thin device that only reads sockets | It would not ping, sync or talk to the witness as a real one does. Not built |
| Let a device at rest follow a push that another has been through | Chosen |

The first device in a process to get a push runs its real core. If that showed plain messages and changed nothing else, the frame's bytes are remembered with the view before and
after. Another device takes them only if its core has nothing under way, the bytes are identical, its head is the same and it holds the key. Its core is told before its next step, so
its pings and its reports to the witness are as before. Any other frame, such as a duplicate, a gap or a change of members, goes to the core. The judge's checks did not change.

The price is that most deliveries are no longer decrypted by their own device, and the report says so. Full devices still do everything.

### Fewer full devices

One costs as much as 25 others. They were one in 99, and are now one in 499, which gives the whole hospital 300 and a quarter 76. Keeping 300 at a quarter would have cost about 15 µs
of every delivery (computed). They are the slowest recipients, so this lowers the p99 of all deliveries a little. It is now the same share at every scale from a thirtieth up.

### What each change gained

These are shares of profiles at scale 0.03 on a busy machine, one run each, as parts of the old generator's total. They guided the work and are not timings.

| Change | Before | After |
|---|---|---|
| Full devices, 46 and then 11 | 18 | 5 |
| Following pushes: parsing, the core's intake, listeners and the end of the step | 21 | 13 |
| `DirectReader` decrypts and cuts frames past Netty's pipeline: all between the link and the device but TLS itself | 5 | 2 |
| A loop sleeps once a tick, and not twice | 5 | Not told apart, since that profile's loops seldom slept |

Set-up gained from filling the witness with 64 users at once while the views are derived, and from heaps that are about 40% smaller, since each is touched at the start.
Founding entries are derived again when wanted, and members' names are shared.

### Result

`89805831` and `e227028b` ran in turn on an otherwise idle 32-core AMD EPYC virtual machine. The workload was shift change cut to 18 s of warm-up and 24 s of peak, with one race,
a few joins and its storm in the peak, and `--history-cap 5000`. The ranges are of three runs at `--scale 0.1 --no-rehearsal`.

| | Before | After |
|---|---|---|
| Generator's CPU for a delivery, µs | 113 to 130 | 93 to 100 |
| Enrolling, loading and connecting, s | 49 to 56 | 37 to 40 |
| Relay's cores | 3.4 to 3.9 | 3.5 to 3.8 |
| Delivery p50 / p99, ms | 35 to 38 / 64 to 76 | 36 to 37 / 60 to 61 |
| Lateness p99, ms | 2.4 to 3.1 | 2.1 to 2.3 |

At `--scale 0.25`, with a rehearsal, `e227028b` ran twice. Neither run broke a promise or left a delivery unfinished. The old generator was not run again at that size.

| One run each | 20 loops | 15 loops |
|---|---|---|
| Generator's cores, and µs a delivery | 14.0, 96 | 12.0, 82 |
| Relay's cores | 8.3 | 7.2 |
| Delivery p50 / p99 / p99.9, ms | 42 / 122 / 174 | 40 / 121 / 184 |
| Lateness p99, ms | 14, with a warning | 6, without |
| Heap a device at time 0, with the judge's books, KB | 132 | 143 |
| Enrolling, loading and connecting, s | 62 | 52 |

Starting the cluster and rehearsing took 35 s more. The first run's host was also busier, so the gain from fewer loops is only suggestive. Workers now round their share of the cores down, which gives 15.

**The yardstick** for changes to the relay is `9bc1e11e`, with `--worker-threads 3` at a quarter. It is `e227028b` with the generator's later commits, and has the relay from before its rebuild.
The last commit on the main line with that relay is `53f5e451`, whose generator lacks the correction below.

### Is it kinder?

The report counts frames and bytes by kind, and `304855e9` is the old generator with that count. In the runs at a tenth, deliveries, appends, pings, reads, syncs, offers and both
directions of the witness agreed within 4%. But there were 19% more wishes for keys, in all three runs, and more of the lookups and grants that follow them.

The cause was ours. To learn a push, the generator stepped the core at once, so the two frames of one change of members came in two steps where a real device takes them in one. The adder then
often missed its first chance to grant the key. Now only a core at rest is stepped at once.

With that, three runs each at `--scale 0.02` on a busy machine had medians within 5% for the frames and bytes of every kind but two: fetched keys had 14% more bytes, and there were
10% more offers. Offers vary by over 25% among the old generator's own runs, and the number of fetches by 12%. The relay's cores were 2.6 to 3.4
before and 2.9 to 3.2 after. The corrected generator has not been compared on an idle machine.

### What is left

With one worker at scale 0.03, the profile is now sockets, TLS and links 33%, the first device's pass through the core 16%, sending 14%, the witness 10%, full devices 10%,
and the collector and compiler 11%. A quarter needs five workers under a limit of 20,000 open files, and each repeats that first pass. A send alone costs over 200 µs, which
is 15 for each of its deliveries. So 40 µs cannot be had with real sockets and the real core for sending and for the witness.

Most of the heap is still the 20 preloaded conversations for each device, which every worker with a member holds. Packing each into one array would leave about 50 KB a device
(computed), and add work to each delivery. Memory is not what limits a run, so it was not built. Sharing checked signatures between workers would save about 5% (computed), and only on one machine.

### Wrong guesses

- **"The extra wishes come from the device's code, which had changed between the two commits."** They were the generator's.
- **"Skipping the core will halve the cost."** Most messages have five recipients, so the first pass is a large part, and the core still has to hear of every push.
