# A site is lost, and comes back

## The questions

With streams, marks and credit in place, what do a site's cut and its heal cost, second by second, and what do the slowest deliveries wait for in each?
One machine cannot answer: it has no sockets for 66,000 connected devices and their spares beside a generator that keeps up, and it loses no packets.
A ninth of the health system on 30 machines has the load of the whole on each, so that went first. A third then showed what the size of the mesh adds.
Once a third had passed, the question was whether a larger mesh brings a failure of its own. The machine hours that were left could not pay for the whole, so the last run is three fifths.

**At a third, the worst second's p99 was 884 ms in the cut and 488 after it, in one run.** Three earlier runs each fell into a state that fed itself, and that no test had shown.
Changes of members still take 9.8 s at p99. **Three fifths carried on, but left no report. The whole was not run.**

## The runs

`health-system.json --sites 12,22,30 --history-cap 2000 --no-rehearsal` on [virtual machines](../docs/benchmarking.md#several-hosts), whose network is a tunnel that uses their own cores. The first site was cut off from about second 39 to 61.
**There is one run of each, on other hosts each time,** and those took up to half of some machines' time. So no gain below was timed by itself: each fix rests on the trace of the run that failed, and on a test. Runs 1 to 5 had no violation, and nothing unfinished. Times are in ms.

| Run | Scale; stores, shards, gateways, witnesses | New in it | Calm seconds' p99: median | Worst second: cut; healed | Changes of members: p50; p99 | What went wrong |
|---|---|---|---|---|---|---|
| 1 | 0.11; 3, 2, 9, 6 | | 289 | **59,179; 41,353** | 13,009; 37,945 | [A follower that was behind](#a-follower-that-is-behind) |
| 2 | The same | That fix | 158 | 1,206; 1,524 | 409; 13,435 | No leader was in the lost site. Gateways of three cores were full |
| 3 | 0.33; 6, 6, 27, 18 | [Lodgements go first](lodging-beside-a-crowd.md) | 498 | 3,439; 11,256, mostly the generator's | **6,849; 41,353** | [Witnesses fell silent](#witnesses-that-fall-silent-in-a-crowd) |
| 4 | The same | That fix, and urgent dials | 241 | 1,865; **16,278** | 1,042; 11,895 | [Gateways never caught up](#gateways-that-never-come-level) |
| **5** | The same | That fix, and [quicker suspicion](stalls-and-moves.md) | **175** | **884; 488** | 342; 9,757 | [Witnesses are full](#what-stands-in-the-way) |
| 6 | 0.6; 12, 15, 48, 33 | | | | | [No report](#three-fifths) |

Generators had 5, 6 and 8 cores in runs 3, 4 and 5, and stores 8, 6 and 8. Part of run 5's gain over run 4 is that.

## The table of run 5

Build `7d686b62`: 330,000 devices, of which 198,000 were connected, and 33,000 messages a second. Over the whole peak, with the cut and the heal, delivery took **92 at p50 and 366 at p99**. In its calm seconds p50 was 78, and p99 151 to 494.

`bench` measures no limit between sites. Computed for a typical calm delivery it is about 55: devices' links 25, a crossing to the leader and one back 14, a round trip to the nearest follower 15, and a sync. That leaves out the tunnel's 2 to 3 for each round trip. No limit is known for the slowest 1%.

Of 137,151 traced deliveries. The first two columns are means of the middle tenth and of the slowest 1%. The next three are each machine's mean. n1 to n6 are stores.

| Stage | Typical | Slowest 1% | Half of the machines | 90% | The last | Which was last |
|---|---|---|---|---|---|---|
| Sealing, or behind a send | 0.3 | 2.4 | 0.3 | 0.6 | 0.7 | worker 32, 24% stolen |
| Lost races | 0.5 | 53.4 | 2.2 | 5.1 | 8.9 | worker 34, 32% stolen |
| Sender's link | 14.4 | 14.8 | 14.2 | 15.1 | 15.6 | worker 6 |
| To the gateway | 3.2 | 19.5 | 3.7 | 6.8 | 19.5 | n27, 40% stolen |
| Turnstile and signatures | 0.1 | 0.3 | | | | |
| To the leader | 8.4 | 104.8 | 9.6 | 13.2 | 17.5 | n27, 40% stolen |
| Sequencer | 2.4 | 12.4 | 2.4 | 3.8 | 3.8 | n3, 13% stolen |
| Replicating and syncing | 23.3 | 37.9 | 22.1 | 26.4 | 26.4 | n3, 13% stolen |
| Applying and signing | 0.7 | 4.7 | 0.5 | 1.0 | 1.0 | n2, with 1.8 times the work |
| **Waiting for witnesses** | 8.9 | **213.8** | 11.0 | 18.3 | 18.3 | n5, with 1.7 times the work |
| To the recipient's gateway | 9.6 | 26.0 | 9.9 | 12.9 | 21.6 | n27, 40% stolen |
| Waiting to be written | 0.7 | 20.9 | 1.1 | 3.1 | 15.7 | n27, 40% stolen |
| A failover or catching up | 0.0 | 7.4 | 343.7 | 451.3 | 551.3 | n1, in the lost site |
| To the recipient | 3.2 | 45.7 | 3.8 | 6.6 | 17.8 | worker 34, 32% stolen |
| Recipient's link | 14.5 | 15.5 | 13.9 | 14.2 | 14.5 | worker 30 |
| Verifying and showing | 0.1 | 2.3 | 0.2 | 0.3 | 0.5 | worker 32, 24% stolen |
| The generator's own waits | 2.7 | 14.7 | | | | worker 10, 51% stolen |
| **All** | **92.8** | **596.5** | | | | |

| Share of the cores' time, at the peak | Cores | Computing | In the kernel: sending and disk | Other programs, such as the tunnel | Waiting for the disk | Taken by the host | Idle | Java's cores while calm |
|---|---|---|---|---|---|---|---|---|
| Stores | 48 | 15% | 5% | 12% | 1% | 6% | 61% | 9.3 |
| Gateways | 108 | 12% | 6% | 24% | 0 | 7% | 51% | 17.6 |
| Witnesses | 54 | 22% | 6% | 21% | 1% | 12% | 37% | 10.2 |
| Generators | 288 | 21% | 6% | 5% | 0 | 13% | 54% | 71.2 |

## A follower that is behind

In run 1 nothing was saved for 12 s after the cut, and then only in bursts. One store, on a slow host, had fallen about a minute behind in applying the set-up's import. Nothing had waited for it, since the other two were a majority.
JRaft takes no entries while 128 MB of them are unapplied, and frees those only at the end of a batch. So its *log* was behind too, and with a site gone each commit waited for its old backlog.

A restarted or starved store can be that far behind in real use. It may also explain why saves nearly stopped in [the whole system's cut](the-whole-health-system.md), which was not traced.

| Option | Verdict |
|---|---|
| The leader waits for its slowest follower | One slow host would set everyone's pace |
| No limit on unapplied entries | The heap fills |
| **A follower that is a second behind leaves committed entries on its disk** | Chosen. Its log stays level, so it still counts. JRaft has no option for it, so `UnappliedLog` reaches one private field |
| `bench` begins only once all replicas are level | Also done, since the import is no part of the workload |

That follower can now have the longest log, and so win an election with a minute to apply. The same could happen before, with up to 128 MB. JRaft refuses a handover until the backlog is applied, so the winner steps down once a quicker replica has its log.
Past 90 s a follower is left to fall behind as before, since JRaft's queue of commits would fill. Both cases in `FailoverTest` timed out before the change. **No large run has shown the fix at work,** since `bench` now waits.

## Witnesses that fall silent in a crowd

In run 3 all 18 witnesses shook hands flat out from the cut to the end, 35 s after the heal. One that had held 16,000 devices was down to 2,400, and sent 72 bulletins in 5 s where 11,000 were due.

A round was a hundred ticks, and a busy event loop runs a repeating task once each time that it comes round. So a loop that took a second stretched the round to a hundred. Sound devices took their witness for silent and dialled others, whose loops then slowed too.
Three handshake threads also took equal shares of what the tunnel left, which gave the serving thread 0.2 cores. While that lasts, forks are not flagged in time.

- Turns go by the clock, so a late loop makes bulletins late by no more than itself.
- Ordinary handshakes wait while the threads of the sockets or the owner are 100 ms late. That needs no privilege, unlike a priority, and cannot starve handshakes on a host that other programs fill.

In run 4 the witnesses' handshakes took 0.7 cores after the heal, against 10.6, and they sent their usual 43,000 bulletins a second. That run also had urgent dials, and took the newest hellos first.

## Gateways that never come level

In run 4, two shards were handed over 5 s after the heal. From then on about half of their deliveries were 12 to 14 s late, while saves were prompt.

A gateway that is behind was level again only if nothing was applied during its last stretch. At 5,500 messages a second something always is, and the lock favours the applying thread. By the code, those gateways then chased the end for ever, and those more than 4,096 changes behind got nothing, since the nearest go first.
`StreamTest` had missed it because its one thread never applies during a stretch.

| Option | Verdict |
|---|---|
| **The last stretch is served while the shard waits** | Chosen. That is at most 256 changes, whose frames are usually in memory |
| Near and far gateways take turns | It would end the starving, but not the chase |
| A gateway that is far behind skips to the end, and its devices resume | 198,000 requests, if all do |

Finding each change's recipients was 45% of that thread. It now uses the batches and the cache that followers have. That gain was not measured.

## Three fifths

600,000 devices and 60,000 messages a second, on 159 machines. Setting up took 406 s, where we had allowed 330, and the machine hours ended while the answers were being checked. **So there is no p99, and no check of the answers.**

By its progress lines, 4,900 to 7,600 sends were unsaved at each fifth second of the peak, which is about 0.1 s of them, and 18,700 just after the cut. One of 4,859,570 was unsaved 14 s after the last.
While calm, stores took 19.5 cores, gateways 35.5 and witnesses 20.5. After the heal the witnesses took 40, and stayed nearly full to the end.

## What stands in the way

| Target | Now | Cause |
|---|---|---|
| Changes of members in 5 s | 9.8 s at p99. New devices took 4.1 s at most | The surviving witnesses had 0.1 to 0.3 of their three cores idle for 30 s. Which wait is left was not traced. A browser's dial cannot pass the crowd |
| 45 relay cores for the whole, and 15 for witnesses | 55 and 20 at three fifths, so about 90 and 34 | No part is large. A ninth, a third and three fifths took 0.86, 0.79 and 0.92 relay cores for 1,000 messages a second |
| A fork that is planted in the cut is flagged in 15 s | Not tried | `bench` cannot plant one |
| Halving the set-up | 262 s at a third, from 337 and 440 | [Importing, and filling the witnesses](setting-up-and-recipients.md) |

- Devices stay at the witness that took them in, so two sites carry nearly all of them long after the heal.
- Each shard of a slow store decides by itself to leave, so two went to one cold store within 300 ms, and came back 12 s later. Run 4 had 19 changes of leader, and run 5 had 11.

## On starved cores the heal is still bad

The hard case `cut-site.json`, with the nodes on ten cores of a quiet 32-core machine. `ac2b86ee`, from before credit, and `613f5f89` took turns. No run had a violation, and the third of the newer build was left out for time.

| | `ac2b86ee` | `613f5f89` |
|---|---|---|
| p99 in the cut | 2,012, 573, 1,778 | 1,084, 1,068 |
| p99 once healed | 5,493, 1,128, 869 | **4,891, 5,493** |
| Changes of leader | 5, 1, 3 | 5, 4 |

So these fixes did not cure it. The older build healed as badly once, and all three bad heals had four or five changes of leader. That handovers on full cores are the cause is a guess.

Twenty seconds of other workloads ran beside 0.6.0, once each, mostly on a starved host. None that finished had a violation. The incident and `hot-churn.json` passed a limit of 70 s on both builds, and `ward-race.json` on the newer alone.
`feed-spike.json` had 7,201 against 3,119, in a spoiled pair. Those four must be run again.

## Wrong guesses

- **"The heal is slow because reads get too little credit."** Nothing in these runs showed that. In run 5, sends waited 0.2 ms at turnstiles even in the slowest 1%.
- **"Run 3's witnesses need cheaper handshakes."** They needed fewer, and caused most of them.
- **"Three fifths fits in the hours that are left."** It did, but for the last half minute.
