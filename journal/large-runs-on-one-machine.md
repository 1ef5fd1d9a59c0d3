# Large runs on one machine, followed to their ends

**The question.** Two [spoiled runs](what-the-fixes-after-0.5.0-cost.md) left changes of members unfinished, and 194 and 4 deliveries missing on devices that "thought themselves up to date". Does every wait end, and does a device ever claim too much?

Each ran once, at `1f83c7f7`, on one machine of 32 cores, with `--history-cap 2000 --no-rehearsal`. All but the two at 0.05 used a copy of `bench` that waits five minutes or more after the load, and not 30 s.

- **The cut** is `shift-change.json --sites 10,20,30 --cut-at 70 --return-at 110 --victim leader-zone`.
- **Browsers** is `short-shift.json --browsers 1 --reading`.

| Run | Scale | Devices | Saved | Generator late at p99 | Slowest change of members | Violations | Unfinished |
|---|---|---|---|---|---|---|---|
| The cut | 0.05 | 7,485 | 274,741 | 0.9 ms | 2.5 s | 0 | 0 |
| Browsers | 0.05 | 7,485 | 123,576 | 1.9 ms | 0.2 s | 0 | 0 |
| The cut, with 6 nodes and 6 witnesses | 0.2 | 30,096 | 1,093,906 | 9 s | 30 s | 0 | One joiner, until it was started again |
| Browsers | 0.2 | 30,096 | 491,969 | 5 s | 17 s | 0 | 0 |

No send was refused. Other work shared the machine at 0.2, so those times say nothing about the relay. The first of those two took about 85 GB, so not much more fits.

**The joiner** could not open a socket to enrol during the cut, and said so. Its worker held 15,000 of its 20,000 files when calm, so it had probably run out. `bench` never tries an enrolment again, and so waited for that device's sends.
We had the running worker repeat the enrolment, and the run ended by itself within 15 s.

## On starved cores

Other work kept the machine at a load of 90 to 170.

| Run | Cores | Generator late at p99 | Saved | Refused | How it ended |
|---|---|---|---|---|---|
| Browsers at 0.025 | 2 for 80 s from the start of the peak, otherwise 8 | 139 s | 52,622 | 9,322 | By itself, 200 s after the load. Every saved message reached all who were owed it |
| The cut at 0.05 | 4, and 8 from second 486 | 226 s | 132,912 | 100,393 | **We stopped it** 620 s after the load, with about 34,000 sends and 17 changes open |

Nothing that was saved was lost, doubled or moved. The refusals that the reports list are all expiries.

In the cut, each of two workers had one thread for 3,700 devices, and a heap that we had limited to 5 GB, which was nine tenths full. The relay used about half a core. Handshakes timed out on those threads, and a profile showed ordinary work and no loop.
Saving stood nearly still for two minutes, and had resumed when we stopped. So the generator is the likely cause, but **that this run would have ended is not shown.**

## Devices that "thought themselves up to date"

The label is the benchmark's own (`Judge`). It goes to any connected device with no request under way, and rests on nothing that the device says. It came in none of these runs, so the 194 and the 4 were not reproduced.
In every run that ended by itself, no saved message was missing on any device.

What a device does say is that it has caught up. The copy held each such word in the starved runs against all that was saved before the device returned. It was right for 102 of the 103 returns in the first two.
The other was a full device, whose eight messages all counted 66 ms later, within 14 µs of each other. On such a device `bench` counts a message only once the list of conversations has been redrawn, which fits.

## Not shown

- Any size above 30,000 devices, and any above 7,500 with a generator that kept up.
- That a frozen witness's large crowd reaches another in 15 s.
