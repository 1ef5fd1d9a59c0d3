# The generator's own stalls, and the time to set up

The aims were a headline p99 within a third of the median second's, at a quarter of the hospital in three runs of three, and half the time to set up. **Both are missed.**
The p99 fell from about 200 ms to about 90, and setting up is as slow as it was.

## The cause of the stalls

0.6.0 had two bad spells of 3 s in each run. We read the collectors' logs and each thread's processor time in one run, on a shared machine.

- All seven workers began a collection at 33 to 35 s, and again at 59 to 67. Those took 4 to 6 cores for 2 s or more, on a machine that had 23 of 32 in use.
- Each then collected its whole heap as well. In the one that we looked at, the cause was that its compiled code had grown.
- A worker makes 180 MB of garbage a second. Its largest source is 9%, so there is no quick way to halve it.

## What was tried

This is `short-shift.json --scale 0.25 --history-cap 2000` on an otherwise idle 32-core AMD EPYC virtual machine, one run a row. The servers are 0.6.0's, but in the last three rows. No run broke a promise. Times are in ms.

| | Rehearsal | p99 | The median second's | The first race's second | |
|---|---|---|---|---|---|
| 0.6.0, three earlier runs | No | 197 to 243 | About 60 | | |
| Heaps of 11.5 GB, all collected at 21 to 24 s, so as to last the peak | No | 302 | 73 | 350 | The second race started four collections at once |
| Heaps of 8.3 GB, collected in turn during the warm-up | No | 151 | 60 | 315 | A collection by itself makes a second's p99 about 80 |
| And long turns get an eighth of brief work's time, a race starts no collection, and heaps of 9 GB | No | 101 | 64 | 370 | |
| That, with a compiler that never deoptimises | No | 164 | 91 | 763 | Its host was busy, and the workers took a tenth more. Not taken |
| **With the usual compiler again** | Yes | **79** | 64 | 132 | 1.24 times |
| **As committed in `9bc3fad2`** | Yes | 182 | 88 | 306 | Spoiled: its processors waited 72 s for the host's, against 4 s |
| | Yes | **88** | 67 | 118 | 1.32 times |
| | Yes | **91** | 60 | 123 | 1.51 times |

The changes within one row were not timed apart.

**What is left.** In the last three runs, up to four workers' collections fell in the three seconds after the first race, which had a p99 of 118 to 171 in the two good runs. A heap that lasts 5 s longer would put them between the races.
That would fit the generator to one workload, and was not tried. Without a rehearsal the first race also runs on code that is not yet compiled, in workers and servers.

**Is it kinder?** Collecting in turn and shorter long turns were once [taken back](the-slowest-percent.md#taken-back), so that figures could be set beside 0.4.0's. They are here again because no real device waits for another's collector or loop.
No device does less, no sample is left out, and the servers' options are the same. But **a p99 from before this change cannot be set beside one from after it.**

A worker that is alone on its machine takes no turn. Nothing was done about its compiling in its first seconds, for which the rehearsal exists.

## Setting up

At a quarter it takes about 3 s to enrol, 60 to load and 25 to connect. After a rehearsal, which takes 33 s, loading takes 50 and connecting 22, so the rehearsal costs about 20 s.

| Phase | What binds it | Evidence |
|---|---|---|
| Loading | A shard's one applying thread, at about 15,000 conversations a second | It is 90% busy on all three replicas, with half of the machine idle. 45% of it puts 15 keys a conversation into the skip list of `DeferredRecords`, 13% looks for unknown fields by reflection, and 9% judges |
| Connecting | The processors, on one machine | 27 cores are busy |
| Connecting among sites | The number of devices that may dial at once | Each keeps its turn for about 3.6 s while it times the sites. The whole health system connected at that same pace (computed) |

| Tried | Result |
|---|---|
| Asking every 50 ms, not 250, whether a device has its spare, with twice the turns among sites | No gain among sites, and a quarter took 34 s to connect |
| Three times the turns among sites | **421 s for 4,514 devices, against 38 and 49,** on a crowded machine and a later relay. Handshakes went on while almost none finished. A wide window is safe only if it shrinks when dials time out |

Halving needs both an import that applies on several threads, which changes the replicated store, and a window of dials that adapts. Neither was built.
