# Removals in a busy ward

`ward-churn.json` replaces three of 350 members a second while 60 messages a second and two races go on. In the first
release, senders on mobile links had a p99 of 33 s, and in longer runs their sends expired. A removal carried the next
epoch and its 875 wraps, 135 KB. Every lost race sent them again, and every rival removal made them worthless, since
they included the person whom the rival removed.

The removal now lands alone, and the epoch follows while the ward is silent and has no races to lose. That leaves a
gap in which nobody can send, and each sender then needs a round trip for the key. At three closings a second the
gaps leave a slow link no window. So removals must be gathered, and the question was who gathers them.

Each row is three runs on an idle 32-core machine, of `bench workloads/ward-churn.json --no-rehearsal`. Figures are
the range of the runs, in ms. The first two alternated, as did the next two.

| | Saved p99: wired | Wi-Fi | Mobile | Slowest race | Slowest change |
|---|---|---|---|---|---|
| The leader holds a removal for those whom it would void (`b0b5499`) | 460 to 646 | 642 to 852 | 1,082 to 1,300 | 741 to 975 | 1,024 to 1,204 |
| The remover waits until the epoch is 500 ms old | 598 to 715 | 688 to 930 | 870 to 1,065 | 849 to 1,226 | 1,202 to 1,402 |
| The same again | 598 to 792 | 781 to 904 | 1,059 to 1,627 | 589 to 1,295 | 1,247 to 1,754 |
| And a removal that missed the closing waits for the next | 576 to 665 | 713 to 726 | 962 to 1,061 | 727 to 1,068 | 1,065 to 1,259 |

The second and third rows are the same code, so the difference between leader and device is within the noise. The
device's rule won on size: it is 15 lines, needs nothing of the relay, and writes fewer wraps (20 to 26 KB a message
on disk against 35 to 87).

A wrong guess: we let the last remover open the epoch, so that exactly one would. But removers go at the same
moment, so the last to land is the one on the slowest link, every time. Now all of them race, and the losers drop
their runs.

That had a cost which we saw only later. A loser's epoch is valid, so the leader gave it a firm place, with time to send its wraps again. The
device had dropped it and never answered, so the ward stood still for about 200 ms and then signed again. Such a run now gets a loose place. Side by side, one run
each with `--light`, the median delivery went from 147 to 113 ms, mobile senders' p99 from 1,101 to 948, and signatures from 2.8 to 2.5 a message.

## Landing the removal with its key

All of the above, which 0.2.0 shipped, only shared the gap out. In a quiet channel of 370 with two changes a second (`rekey-pauses.json`), nobody could send
while a remover uploaded 920 wraps, 142 KB, and the p99 was several times that with no changes.

Uploading the wraps first fails at the first rival: the key has already been wrapped for the person whom the rival removed, so all 920 must go again.

| Option | Outcome |
|---|---|
| Upload again after each rival | Not built. A mobile remover needs about 0.4 s without a rival, which at four changes a second is one try in five |
| Derive the key from both removers' keys | Not built. Each removed person lacks one half, but two of them together have both |
| **Upload keys for 32 groups, and box the epoch's key for each group in the removal's own run** (`b69e566d`) | Taken. The run carries 2 KB, and a rival spoils one group, whose 29 devices then get ordinary wraps. The upload opens nothing by itself |
| MLS's tree of keys, from Bouncy Castle (`KeyTreeBenchmark` in `0827de6d`) | Lost, as below |

### What each part gains

These are from `RemovalsBenchmark` in `0827de6d`, which runs the real devices and relay in simulated time on that workload's links. Computing is free there, so
it shows only what the protocol costs. Each figure is one seed: 300 s of the quiet channel, or 60 s at 130 messages and four changes a second. They are in ms.

| | Quiet: delivery p99 | Removal p99 | Hot: delivery p99 | Removal p99 |
|---|---|---|---|---|
| No changes of members | 140 | | 246 | |
| 0.2.0 | 533 | 1,162 | 626 | 1,230 |
| Groups, with the leader pushing the wraps | 185 | 921 | | |
| That, and the remover relinks before its offer comes, as a message does | 179 | 931 | | |
| Or instead, a removal's first place in a plan is loose | 167 | 941 | | |
| **Both, as shipped** | **162** | 1,163 | **371** | 2,200 |
| The same without the pushes, so that every device fetches | 261 | 960 | | |
| Rejected: groups and pushes, and the device ignores a late rejection of its earlier run | 182 | 935 | | |
| Rejected: as shipped, and a sender whose run a removal voided keeps its standing in races | 162 | 1,130 | 346 | 1,883 |

The loose place matters because no message can be planned behind a removal, whose key its sender lacks. Those that arrived while a remover relinked
waited for it, and then all raced. The last row needed more state for each racer, and gives a hostile one a way to shed doubt, for 7%.

We expected to keep the half second for which removals gathered. But each removal now brings its own epoch, so nothing is left to share, and the timer went.
The price is in the hot channel: each rival voids a slow remover's run, and its p99 nearly doubled. A message that is in flight at a removal must still be
sealed again, which is why the hot channel stays above its figure with no changes.

Leaving and revocations still stop the ward for one upload. Whoever leaves cannot make the key, and after a revocation nobody may use the old one meanwhile.

### The tree of keys

`KeyTreeBenchmark 128 128` replaces one member of 370, on 920 devices, with bcmls 1.84. Each removal is by another device, as in the workload.

| Bytes | The tree | Groups |
|---|---|---|
| Sent to every device, at the 1st, 16th, 64th and 128th removal | 66, 21, 22 and 12 KB | About 2 KB, and its own wrap |
| Uploaded in the removal's run, and again after each rival | The same | About 2 KB, and 4.5 KB for each rival |
| Uploaded beforehand, while the ward goes on | None | 142 KB |
| Sent to the newcomer | 183 to 205 KB | One wrap |

The tree is logarithmic only once devices all over it have committed. A real ward is founded by one person and changed by a few admins, so it
stays near the start of that row: with four removers, the eighth removal was still 44 KB. It also needs every device to take in every commit in order, where
ours needs only the newest wrap. A spare key, a shared PC and a phone that joins at a checkpoint keep no such state. So it was measured and not built in.

### On real processes

One run each at `5c6aeab9`, on a quiet machine of 32 cores, with `--light --no-rehearsal`. The generator ran 27 and 46 ms late in the two runs with changes.

| Workload | Delivery p99, ms | A change of members, p50 / most |
|---|---|---|
| `quiet-channel.json` | 141 | |
| `rekey-pauses.json` | 238 | 0.34 s / 1.0 s |
| `hot-churn.json` | 664, and 4,719 at p99.9 | 0.54 s / 10.6 s |

So the simulation flattered the design: both targets are missed, and in the hot channel a few changes and sends took seconds. That was not traced.

## Starvation in the hot channel

Traces of real devices in simulated time showed two kinds of starvation, and no timer covering for a lost answer. The change that took 10.6 s on real
processes was not itself reproduced, so these are its likely causes and not proven ones.

- **A remover started again for each newcomer.** Its list of certificates had to cover every member, so each rival's addition made it fetch all 920 again, which takes 220 ms on a
  mobile link. Its own messages waited behind that. It now keeps the list, and grants the key to newcomers once the run has landed. The test for this found that such a grant was
  lost whenever the epoch arrived in a later step than the removal.
- **The furthest senders were voided again and again.** They are the last to be back after a removal, so the next one often came first. In `9cda4fa5` the leader held a removal until
  the last epoch was as old as an answer may take, for 500 ms at most, and then took the oldest first. That was taken out again, as below.

These are from `RemovalsBenchmark` in `0827de6d` with 160 writers, at 130 messages a second for 20 s. Each is one seed, in ms.

| | Delivery p99 | p99.9 | Slowest removal |
|---|---|---|---|
| No changes of members | 222 | 297 | |
| Four changes a second, at `749bfdab` | 342 | 585 | 937 |
| The list is kept | 334 | 571 | 1,047 |
| And removals are held | 270 | 432 | 741 |

Keeping the list gains nothing measurable in so short a run, where computing is free. It removes a wait that had no bound. The variants below ran in the
`SimulatedWard` of `ContentionTest`, with 15% of the members 70 ms away, for two or three seeds of a minute each.

| | Saved p99 | Removal p99 | Removal p99 at 8 changes a second |
|---|---|---|---|
| No changes of members | 153 | | |
| No hold | 323 | 721 | 2,441 |
| A hold, and every try of a removal starts loose | 259 | 2,579 | 13,610 |
| A hold of up to 1 s, and only the first try is loose | 259 | 843 | 1,455 |
| A hold of up to 500 ms, loose only in an empty plan | 261 | 653 | 951 |

The hold raises a removal's median from 99 to 162 ms there. In the quiet channel it changes nothing for messages: 194 ms against 192.

**The hold was not kept.** It came with a kinder model in `ContentionTest`, whose senders no longer fetched each new key. With the old model put back, mobile senders' p99 was 1,125 and 1,159 ms in two seeds of four,
against a limit of 1,000 that the code without it meets. It also lets a removed member read for longer, and its gain had been seen only in simulated time. It is worth another try, with both models and on real processes.

**The target of 250 ms is about the floor.** A sender 70 ms away who meets one removal pays a round trip to lose, up to one while the removal is signed, one to seal again and one for its
offer. That is 210 to 280 ms, and none of it can go while a message must be sealed under the new key and signed for its position.

A run's wraps are now pushed when it lands, in the same message as its delivery. Before, each try of a removal sent 2 KB to every member. That gain was not measured by itself.

On a quiet machine of 32 cores, at `250dbe19`, which has no hold, with `--light --no-rehearsal`. The generator was late in every run with changes.

| Workload | Delivery p99, ms | p99.9 | Slowest change of members |
|---|---|---|---|
| `quiet-channel.json` | 145, 146 | 168, 169 | |
| `rekey-pauses.json` | 187, 171, 175 | 603, 544, 523 | 0.9 s |
| `hot-churn.json` | 585, 514, 550 | 2,916, 2,953, 3,637 | 11.4 s, and in the other two runs one of 92 never finished |

So a change of members can still starve in the hot channel. That was [mended later](bugs/bug-001-change-never-finishes.md).

## Where 300 racers' time goes

Six races of `ward-race.json` were traced on a loaded machine, so the times only show the order of things. Nearly every racer signed twice. The last answer reached the leader after 61 to 92 ms, and
one push of 299 entries and 190 KB left after 82 to 113. That push takes 51 ms on the workload's Wi-Fi, after 10 ms of travel, so the last receipt cannot come much before 150 ms.
It came after 235 to 676. The rest is writing 190 MB to 1,000 connections, and the generator's reading of it on six threads. So shorter entries would help, and a different plan would not. Nothing was changed.
The hold does not cure it. At `02c46147`, which has the hold, three runs on another idle machine of that size gave a p99 of 453, 422 and 477 ms. Their slowest changes took 1.3 s and 8.8 s, and in the third one never finished.
The change that starves has not been traced.
