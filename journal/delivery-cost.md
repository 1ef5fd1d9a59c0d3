# What a delivery costs a device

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
