# A roll from 0.4.0 at a tenth

**The aim.** Under `brief-shift.json` at a tenth, with 0.4.0's devices, a roll loses, doubles and refuses nothing, and no second's p99 is over 250 ms once the server that stops runs the new code.
It had been [met in one run of two](faults-to-the-millisecond.md#a-rolling-restart), on a shared machine.

## On an idle machine

`upgrade/roll_under_load.py FOLDER --only-roll` on 32 cores: 15,004 devices, 4,000 sends a second, the whole history of five million, three nodes and one witness. These are the worst second's p99 of delivery, in ms.
A step includes the wait before it, and so the end of the step before.

| Run | Who stops | Calm | Witness | Followers | Leader | Authority |
|---|---|---|---|---|---|---|
| 1 | 0.4.0 | 61 | 557 | 1,636 and 1,489 | 3,312 | 60 |
| 1 | The new code | | 56 | 70 and 84 | **105** | 56 |
| 2 | 0.4.0 | 56 | 643 | 2,341 and 2,122 | 3,346 | 64 |
| 2 | The new code | | 64 | 68 and 67 | **101** | 60 |

Both met the aim. Each saved 1,171,115 messages once, refused none, and gave no warning about the generator. The slowest deliveries took 3.6 and 3.9 s. The first roll took about 70 s, and the second 90.
There was no time for a third run, and these did not go on to raise the level.

## On a starved one

Two runs before those had 18 cores of a machine with a load average of about 70, and a generator of two processes. **Both collapsed** while 0.4.0's nodes were being stopped.

- The first was cut short by our time limit, with 141,000 sends unsaved.
- In the second, 41,358 sends were refused, and those that the report lists had expired. Another 43,740 deliveries had not come at the end, 1,374 of them to devices that thought themselves up to date, and 195 changes of members were unfinished.
  No saved message was lost or doubled. `bench` called it spoiled: the host took CPU time for 90 s, and the generator ran 37 s late.

In the second we read the nodes' metrics. For two minutes they served nearly every send within 250 ms, while as few as 5,400 devices were connected. Handshakes timed out, and a generator's process
could create no more sockets, probably at its limit of 20,000 files. So the backlog was on the devices' side.

Two things changed before the idle runs: the script uses four processes, and `cluster restart` [also waits for the devices](bugs/bug-restart-skips-its-pauses.md). What each gains by itself was not measured, and the starved run was not repeated.
