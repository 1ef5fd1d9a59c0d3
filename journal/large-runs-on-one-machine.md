# Large runs on one machine, followed to their ends

**The question.** Two [spoiled runs](what-the-fixes-after-0.5.0-cost.md) left changes of members unfinished, and 194 and 4 deliveries missing on devices that "thought themselves up to date". Does every wait end, and does a device ever claim too much?

Each ran at `1f83c7f7`, or the roll at `8452f4a6`, on one machine of 32 cores, with `--history-cap 2000 --no-rehearsal`. All but the first two and the roll used a copy of `bench` that waits five minutes or more after the load, and not 30 s.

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

Other work kept the machine at a load of 70 to 170.

| Run | Cores | Generator late at p99 | Saved | Refused | How it ended |
|---|---|---|---|---|---|
| Browsers at 0.025 | 2 for 80 s from the start of the peak, otherwise 8 | 139 s | 52,622 | 9,322 | By itself, 200 s after the load. Every saved message reached all who were owed it |
| The cut at 0.05 | 4, and 8 from second 486 | 226 s | 132,912 | 100,393 | **We stopped it** 620 s after the load, with about 34,000 sends and 17 changes open |
| `incident.json` at 0.01, shortened to 45 s, twice | 8 | Up to 5 and 20 s | 10,038 and 10,058 | 0 | By itself, with nothing open |
| `hot-churn.json` | 8 | Up to 10 s | 3,791 | 0 | The same |
| A roll from 0.5.0 at 0.01, which is 1,986 devices, with two workers and no tuning | 8 | 3 s | 94,180 | 0 | The same. Its worst second had a p99 of 6.7 s |

Nothing that was saved was lost, doubled or moved. The refused sends that the reports list had all expired. Sends by people who had been removed are not counted.

In the cut, each of two workers had one thread for 3,700 devices, and a heap that we had limited to 5 GB, which was nine tenths full. The relay used about half a core. Handshakes timed out on those threads, and a profile showed ordinary work and no loop.
Saving stood nearly still for two minutes, and had resumed when we stopped. So the generator is the likely cause, but **that this run would have ended is not shown.**

## Devices that "thought themselves up to date"

The label is the benchmark's own (`Judge`). It goes to any connected device with no request under way when the run stops, and rests on nothing that the device says.
So in the starved runs the copy noted those devices 30 s after the load, when `bench` would have stopped, and ran on. In the second incident, **9,119 deliveries would have had the label. All came,** the last 45 s later.
In every run that ended by itself, no saved message was missing on any device. The 194 and the 4 themselves cannot be examined.

What a device does say is that it has caught up, which means that it has verified all that the relay listed. The copy held each such word against all that was saved before the device returned, for 382 returns. In each of three runs, some messages counted only afterwards.

- **Twice it was one full device,** by under 70 ms. There `bench` counts a message only once the list of conversations has been redrawn. The second time we also logged the device's store, which held them all when it spoke.
- **In the first incident it was 962 deliveries.** The 40 that were logged came 1.4 s afterwards, to one device whose user had been added to that ward. After a join, readers get the newest entries at once and listeners wait for the older ones (`Announcer`), which would explain it.
  It did not recur in the run that logged the store, so **that is not shown.** A test has since shown that order of calls, and it is [fixed](bugs/bug-caught-up-before-the-backlog.md).

## Not shown

- Any size above 30,000 devices, and any above 7,500 with a generator that kept up.
- A starved roll of more than 2,000 devices, or from 0.4.0.
- That a frozen witness's large crowd reaches another in 15 s.
