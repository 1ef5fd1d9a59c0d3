# Judging the system from outside

**The problem.** The promises are about what members see, and the failures that break them need real
processes, sockets and disks. Jepsen found acknowledged writes lost in NATS 2.12.1 after power failure
or one damaged file; none of the three Raft libraries that we looked at handles a rolled-back disk. Tests
inside a module share its author's assumptions.

## Choices

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| What runs | Real processes | A deterministic simulator | JRaft, RocksDB and Netty own their threads and clocks, so a simulator would replace the code most in doubt. The price is that a seed fixes the faults but not the interleaving |
| What is judged | Devices' own record, and a final read of the relay in raw frames | Replicas' state | The checker was written from the promises before the relay or the client existed, and imports none of their code. It does not read each replica's disk: faults push each replica into leading instead |
| How | One linear pass a rule | A linearizability search | Every outcome names its index and hash, so there is no order to search for |
| Partitions | A proxy on every directed pair | Network namespaces, firewall rules | No root. A cut holds bytes and closes back, as a pulled cable does. A dead node shows as a connection that closes, not one that is refused |
| Clock skew | An agent that rewrites reads of the clock | A clock passed to our own classes, or libfaketime | It reaches TLS and JRaft too, and needs no package. It slows a start, so one run in three has it |
| Full disk | `prlimit --fsize=0` on the running node | A small file system | No root. The error is EFBIG rather than ENOSPC |
| Bugs to prove the checker | A class rewritten by the test | Switches in the product | Nothing that disables a safety rule ships |

## What the runs found

**A hidden bad bit could stop a shard for good** (seed 1000, within 6 minutes, in both tries). A bit was
flipped in a stopped node's database. The node came back, noticed nothing, reported itself healthy and
led. Another node was then destroyed. Its replacement fetched a snapshot, whose checksum exposed the
damage, and the leader started again as empty. An empty replica must hear from all the others, and one
was gone. Nothing was lost, since the third replica had it all, but nothing could be saved either. Now a
running replica that finds damage keeps what it knows that it promised, and so need not ask, and
snapshots are scrubbed in the background. None of the 25 s runs hit this: it needs two faults whose
effects overlap though their causes do not.

**A clock two hours fast holds up a conversation.** That device takes the revocation head for expired,
so it wraps no keys, and after a removal its sends waited until the clock was put right (120 s in one run).
This is the rule working as designed, and is listed in [the guarantees](../docs/guarantees.md).

## A second judge

One checker, fed by devices that our own harness drives, could share a blind spot with that harness. So
`conformance/blackbox` was written from the manual alone, without sight of the product's sources, and sees only what the
command line prints. That gave it two rules that the checker lacks: a successful read is current, and a
crossed mark has a cause. It is weak where each step needs a new process: on a saturated machine it made about 25 reads
by hand in 200 s, so those two rules rest on few samples, and the rest on thousands.

| Run | Commit | Result |
|---|---|---|
| 110 s on one machine, three nodes: kills, freezes, a frozen majority, a wiped disk, all nodes killed, the witness and authority killed | `4fc7963` | All rules kept over 4,263 sends |
| 150 s, three stores and two gateways: those and an old disk, with `chaos record` beside it | `4fc7963` | All kept, over 5,763 and 7,021 sends |
| Six machines, both kinds of cluster with power cut on each and twice on all | `65b776f` | All kept, over 58,399 sends |

No run was repeated. None replaced a machine: a node came back with an empty disk instead. Power loss took most of
the servers' logs, which are not synced, so they could not be searched for errors.

Using the commands by hand found what no judge of messages would, all in clusters with gateways and stores, and all
fixed in `65b776f`:

- With every gateway down, `cluster status` said "Serving", and `ready` was true.
- `--stores 2` gave shards of one replica, while the help said that the default was 3.
- `--stores 2 --replicas 3` was accepted, since the check counted nodes.

These worked as the manual says: the README on a fresh clone as a user other than root; turning three nodes into stores under
devices that knew only those three; restoring every store from backups and going on in a successor; erasure; revocation; and a
copied folder with pending sends.

An earlier power-loss run, on `7085717` and five 2-core machines, also passed: 13,011 sends, with power cut on each node in
turn and on all during a partition. Its longest stall was 24 s.

## Ten machines, with browsers and a surge

Two runs had the same schedule, seed and workloads. The second, on `6f8a5304`'s code, kept every rule of both judges, over 22,934 and 16,373 sends.
After all servers lost power, its receipts resumed in 11 to 43 s.
In the first, on `a371d040`, the checker kept all 13 rules over 22,926 sends and the bench found no violation, but the second judge failed two.

**A browser froze for up to 96 s.** Two members piped lines in and never read, so each of their messages crossed thousands. To count those, the page
decrypted up to 4,096 entries for every row, about 45 ms a row, in the thread that also sends. It now looks at the nearest 64 and says "at least".
The slowest read of new messages in the second run took 2 s. No unit test holds that bound.

**`exactly_once` failed 22 times, all on browsers.** We opened the profile of the browser that had 20 of them. 16 sends had expired, were shown as not sent, and
never landed; the recorder did not note refusals. Six had landed once, but the recorder ran out of time before reading them. It now
notes refusals. An expiry still fails `refused_for_cause`.

**`crossed` failed 7 times, and the rule was out of date.** It took `read --last 20` for a read of everything before, but what that sets aside
crosses for 12 hours. The rule now goes by every message that the author was not shown. With it, that record passes.

**Why receipts are slow to resume after all servers lose power.** We first suspected devices' back-offs and the probes between replicas.
Neither takes much over a second. With a nearly empty log, on one loaded machine, starting took 3.4 s, electing 1 s and the first receipt 0.3 s.
Under load, the first run's shards took 13 to 15 s from confirmed to leading, both times, while the meta group, whose log is tiny, took 0.3 s or less.
A shard's database has no write-ahead log of its own, so a crash loses its memtables, and a leader serves only once it has applied
the log again. When one node restarts, another leads meanwhile. We read this from the logs and the code, and took no profile.
Flushing more often would shorten it, at the price of more compaction all day. [RocksDB now keeps a log of its own](restarting.md) instead.

## The same schedule, after the store was rebuilt

Followers now [copy what the leader computed](prepared-runs.md), RocksDB keeps a log, and syncs are answered from recent pushes. So the schedule ran
once more, on `5b2d3017`, with a new seed. [The manual](#the-runs-for-020) has that run. Only commands' handling of restored conversations
changed afterwards.

| | `6f8a5304` | `5b2d3017` |
|---|---|---|
| Receipts resume after all servers lose power | 11 to 43 s | 9 to 15 s |
| And after a second power cut beside a dead node | 8 s | 13 s |
| The judges' slowest sends | 82 and 54 s | 61 and 49 s |
| The bench's saves a second, in the surge and after it | 1,821 and 1,930 | 1,885 and 1,661 |
| Its measured sends that expired or stayed pending | 13% | 21% |

Each column is one run, on different machines, so only the first row is likely to be more than noise. Load now hardly matters to it: Java's start and the
election are what is left. **The surge did not improve here.** At over four times what these machines can save, two 2-core gateways still let handshakes time
out, and the bench's devices were still behind when it ended. We did not profile that.

**The second judge gained files, acknowledgements, handovers, a spare key and shared PCs,** which no fault run had used. Each step is a new process, so a run has
only about a dozen of each.

**A short rehearsal left the second judge no complete record.** Two browsers hung after being killed. The page is now drawn before its worker listens, and greets it
until it answers; the recorder greeted it once. It now does as the page does. No rule, limit or seed changed, and the checker's record of that rehearsal kept every rule.

On one machine, 59 of 59 runs passed, on four commits from `f20b034e` to `57864ff1`. The manual has the 15 on the last, where 2,000 new seeds of the simulation passed too.

**An upgrade from 0.1.0, by hand.** Three nodes, one of them down and behind, were stopped under load with 445 sends pending. On `57864ff1` those landed once and in order, no
receipt was lost, and a new device read all 3,702 messages with each node down in turn. The old export still passed `audit`. It had no attachment, erasure or backup, and no test repeats it.

## Earlier runs

| Run | Commit | Result |
|---|---|---|
| 32 runs of 25 s | `4fc7963` to `65b776f` | All passed |
| 99 runs of 25 s | `7085717` | 98 passed; seed 5070 is explained below |
| `chaos --seed 1000 --seconds 1800` | `0d4dd4c` | Passed, with 369 faults and 153,983 sends. It had failed twice before, on the bad bit above |
| Seven machines in three zones: two cut off in turn, and the third destroyed | `b9b6672` | Passed, over 11,297 sends. `NO_MINORITY` was not judged |
| `chaos failover`, worst of 7 trials at 100 messages a second | Before links were suspected after 0.1 s | 526 ms after a kill, 1,110 ms after a freeze, 955 ms after a silent cut |
| `chaos maintenance`, 15 steps | The same | 467 ms at worst |

## Where the tests were wrong

The runs before `7085717`:

| Commit | Runs of 25 s | Passed | Failures |
|---|---|---|---|
| `e7b57aa` and its drafts | 31 | 30 | Seed 20: a checker rule was wrong |
| A draft of `431ca8a` | 56 | 55 | Seed 46: the machine stalled, and the final reads were stale |
| `b957213` | 43 | 42 | Seed 127: another program took a node's port |
| `0d4dd4c`, `c1540a6`, `5852cb0` | 70 | 70 | |
| `ac94c8e` | 52 | 51 | Seed 240: the auditor missed a conversation, which all three replicas held |
| `f9824c3`, `f8d1a86` | 82 | 82 | |

Each failed seed passed when run again. 17 more runs were cut short by a change of build, and
started again. One of those, seed 143, had noted two process failures that were not examined; stopping a
run causes such notes, and the seed passed later.

What went wrong in those, and since:

- A run ended too soon (seed 5070, on `7085717`). A founding from a device whose
  clock was two hours fast landed 3.6 s after the clock was put right, just as the run found all quiet: the
  record had no event for a pending founding. The message that waited for it was saved and displayed on all
  five devices, but they were closed before it was read back from their stores, which `SETTLES` requires.
  The device was right: it may not wrap keys against a revocation list that its clock calls expired, and it looks
  again every 5 to 7.5 s. A pending change of members had the same gap. A longer pause would only have made it
  rarer. Now each device says which sends of any kind it has still to decide, and a run is quiet only once all
  have said "none" since the last order to any. `SETTLES` fails a last answer that names any. `SettlingTest` holds
  a founding back to show it.
- The checker called a refusal needless when a device's clock had jumped 10 minutes forward and the send
  had expired by it (seed 20). Expiry has to use the wall clock, the only one that outlasts a restart. The
  rule now allows it if that device's own clock jumped far enough forward while the send waited.
- The overloaded machine stalled for over a minute, and a run ended on reads from before that, although the
  devices had shown everything (seed 46). The last round of reads now begins after the deadline.
- A node's port was taken by another program while the node was down (seed 127). Runs that overlap now
  have blocks of their own.
- A conversation founded in a run's last instant was reported lost, because the auditor had not heard of it
  (seed 240). It was in all three replicas' logs. The auditor now reads whatever any device has a receipt for.
- The failover benchmark froze nodes that no device was on, since devices stay where the last loss drove
  them. It now reopens them before each trial.
- When a shard could not be read at the end, the checker reported every entry as lost. It now says that
  the record is incomplete, which still fails the run.
- The lost-disk scenario first passed its "saves nothing" check with the returning-replica rule switched
  off. The likely cause: devices were online that held the receipt for the forgotten entry, and the relay's second defence
  is to freeze a conversation when shown one. Now every device that knows is stopped first, and the same
  sabotage puts two messages at one index.
- The isolated-leader scenario could isolate a follower, because the cluster moves leadership to its
  preferred node a few seconds after starting. That showed only because the sabotaged run failed to fail.

Only running a scenario's own story with the bug switched on exposed the last two.

## Two tests that were changed after failing

The expiry rule was wrong to ignore a device's clock, but its repair was too loose: any setting of the
clock, even backwards, excused an expiry, and (as before) one expiry or cancel excused every refusal by that
device in that conversation, so `SETTLES` now checks each refusal against the reason given. The
deduplication sabotage did depend on a race, since a device that catches up first sees its send on the
chain and makes no duplicate, and the delay that settles the race leaves every assertion as it was.

## The runs for 0.2.0

### On ten machines

One run. Four stores, two gateways and a witness each had a 2-core virtual machine, with three shards of three replicas and no `tune`.
Each load had an 8-core one. `lab/fault-schedule.tsv`, as it was in `a371d040`, lists the faults: eight power cuts, two of them on
all servers; one-way and two-way partitions; slow, old and empty disks; a second restart beside a dead node; and a drain.

```sh
./chainmail cluster create --dir lab --hosts a,b,c,d,e,f,g --nodes 6 --stores 4 --shards 3   # then add browsers' certificates
./chainmail chaos record --dir lab --out run1 --seconds 265 --seed 97401
python3 -m blackbox.record ../chainmail lab run2 --seconds 255 --browsers 3 --page https://a:7001/
./chainmail bench workloads/fault-surge.json --dir lab --scale 0.04 --no-rehearsal
```

| Judge | Devices | Sends saved | Refused | Slowest send | Result |
|---|---|---|---|---|---|
| `chaos judge`, with the four partitions on record | 20, whose conversations change members | 20,668 | 2,131: strict, cancelled or from removed members | 61 s | All 13 rules kept |
| `blackbox` | 9 command lines, 11 sign-ins at a shared PC, and 3 browsers that were killed 14 times | 16,692, with 1,518 from browsers and 11 urgent files | 17: strict or brief | 49 s | All 16 rules kept, also over 18 handovers |
| `bench` | 6,018 | 409,383, each found on the relay afterwards | 60,457 | Unfinished | Nothing lost, repeated or reordered, and no alarm |

- The Python verifier found all three exports sound. No server's files held the judges' text, and no server stopped by itself.
- **The relay was overloaded throughout.** The surge offered 8,000 messages a second, and these machines saved about 1,900. Its backlog
  outlasted the run, so 21% of the bench's measured sends expired or were still pending, and its generator ran up to a minute late. The
  times here say nothing about a relay with room to spare, and the run does not show that the bench's devices would have caught up.
- Beside the dead node, every shard saved again within 14 s of the second power cut.
- The last power cut ended `cluster drain` with an error. The drain itself went on, and finished.

After all servers lost power, each shard's receipts resumed in 9 to 15 s. Two more such cuts, under only the 80 messages a second of
`chaos record`, took 9 to 11 s, and its 5,120 sends kept every rule.

| Step, over those four cuts | Took |
|---|---|
| Until the machines were told to start | 1 to 3 s |
| Starting the slowest store | About 5 s |
| Replicas confirming one another, electing, and the leaders taking over | 3 to 4 s |
| Until a device had a receipt | Up to 4 s |

### On one machine

Every run kept every promise, on a busy 32-core virtual machine.

| Runs | Faults |
|---|---|
| 3 of 25 s, and 1 of 300 s with 25,563 sends | The defaults |
| 3 of 25 s | Kills of all nodes or a majority, with old, wiped and damaged disks |
| 3 of 25 s, with `workloads/fault-races.json` | Leaders lost in mid-race, and devices' crashes |
| 2 of 25 s | `SECOND_RESTART`, `KILL_ALL` and `OLD_DISK` |
| 3 of 25 s | Lost zones, full and damaged disks, changes of nodes, and restored devices |

[The figures of 0.2.0](figures-of-0.2.0.md#trouble) have the cost of a fault at full size.

## Scripted scenarios

These are tests in `lab`, on real processes, and `./chainmail test` runs them with a few seeded runs.

| Test | Story |
|---|---|
| `ForgetfulReplicaTest` | A and B save a message while C lags. B is rolled back, wiped, half refilled or damaged, and A stops. Nothing is lost, and B and C save nothing until A returns |
| `LeaderLossTest` | An isolated leader that devices still reach gives no receipt and delivers nothing. A retry after a leader change, a snapshot and a restart gets its first index and hash. A message committed just before its leader dies reaches idle members |
| `RaceTest` | Twenty devices race while the leader is killed, and again while one of them is removed |
| `SettlingTest` | A founding is held back across its device's crash. The run waits for it, and for the message that follows |
| `ZoneLossTest` | Six nodes in three zones. One zone is cut off, and later another is killed. Every shard saves a message meanwhile |
| `SecondRestartTest` | One run of `SECOND_RESTART` |
| `MajorityLossTest` | Two of three disks are wiped, or all three are rolled back. The shard stops, and reuses no index |

## The runs for 0.3.0

The [new store](log-store.md) had never lost power, so that came first. Someone who wrote none of the product ran these, and judged them against [the guarantees](../docs/guarantees.md).

Two clusters ran side by side, each on four 4-core virtual machines, without `tune`. The authority and the witness shared nodes' machines.

- **One shard:** three stores and one gateway, with default settings.
- **Three shards:** four nodes that do both jobs, with a snapshot every 20 MB, so that cuts meet snapshots.

Each had three loads at once, from two 8-core machines: `chaos record`, whose conversations change members; `blackbox`, with two browsers, files, a role and a shared PC;
and `bench`, with the 6,018 devices of `fault-surge.json` at `--scale 0.04` and other phases.

| Run | Commit | Faults | Bench's messages a second |
|---|---|---|---|
| Power | `6a130b29` | Power cut on two stores in turn, and then five times on all servers. One of those came with disks limited to 200 operations a second, and one 8 s after the last | 2,000 |
| Mixed | `6a130b29` | 60 ms of delay on a leader's machine; a power cut; a one-way cut in each direction; all stores cut from each other; an old disk; an empty disk; a second power cut beside a dead node; and a cut on all stores, which with three shards came during a drain | 1,000, and 12,000 for 30 s |
| Power again | `56c03a9d` | As the first | 2,000 |

Each cell gives one shard, and then three.

| Run | Saved, by `chaos` | Saved, by `blackbox` | Slowest send of either | Result |
|---|---|---|---|---|
| Power | 19,114 and 19,633 | 5,385 and 13,129 | 96 and 42 s | Every rule kept |
| Mixed | 31,618 and 32,388 | 9,020 and 22,657 | 24 and 35 s | Every rule kept, once the second judge was mended as told below |
| Power again | 20,452 and 21,211 | 6,191 and 14,838 | 119 and 58 s | Every rule kept |

The bench found nothing lost, repeated or reordered in any of the six. No server's files held the second judge's text. Only the mixed run put `NO_MINORITY` to the test.
`cluster status` named the delayed node on both clusters, 15 s into the delay, and it led nothing by then.

| After | A shard gave no receipt for |
|---|---|
| A power cut on all servers, or on all stores | 8 to 15 s |
| The same, with limited disks until the cut | 10 to 24 s |
| Two such cuts, 8 s apart | 17 to 20 s in all |
| A second power cut beside a dead node | 10 to 11 s |

**These runs do not show that a backlog clears.** From the first cut on all servers, or from the surge, the bench stayed behind until it ended, and 19% to 45% of its measured
sends were unfinished in the last four. Its generator ran a minute or more late, and each report named starved machines, so we cannot say how much of that is the relay's.
In the first run its heap of 5 GB also filled, and later runs gave it 22. The slowest sends span several cuts. The slowest of all went through the single gateway, to which 6,018 devices
returned after each cut, and it took about as long as a send has by default before it expires.

One pause is unexplained. With one shard, nothing was saved for 5.6 s while the old disk was being refilled, and only its last second is due to the next power cut.

### Restores with sends in flight

Three members piped ten lines a second each into three wards. Every store was backed up, a member was removed, and every store then lost power and was given its backup.
After `cluster resume`, five old devices and a new one read everything. We ran that on both clusters on `6a130b29`, and on one shard on `56c03a9d`.
Devices' handling of restores then changed once more, so a shorter run followed on `ebafb287`, on a fresh cluster.

Each time, every saved message was there once, all members and both followers had one order, and the removed member read nothing that followed.
The last two saved 8,977 and 5,782 sends, and each left 10 of unknown fate. In the first, `resume` was refused because it came before the shard had a leader, and we repeated it two minutes later,
so many sends expired or were still pending when their commands ended.

**A send that moved to the successor was reported in the wrong part.** `send --json` printed the closed part's id beside the successor's index and hash, and `pipe` shares that code.
A script that cited that place would have cited another message. `56c03a9d` takes the id from the receipt. The simulation could not see this, because it ends at the library.

### The second judge was out of date

In both mixed runs, a send with an expiry of one second landed, and its device gave up on it before it knew. The device then said so on the chain, as it now should.
The judge did not know that remark. It failed `unaltered` for the remark, `one_history` for followers who had printed the message before it was marked, and `no_gaps` for browsers, which show no row for it.
`8a0d6f52` allows exactly those, and adds a rule that each such remark has a cause and marks its message. The same records then passed. Nobody else has reviewed that change.

### Tests that were changed for this release

We read the tests that were reported as replaced against 0.2.0's, and searched the rest for assertions that had gone. We put no bugs back. These are less strict than they were:

| Test | What it no longer holds |
|---|---|
| `HandoverRuleTest` | That a slow leader hands over when a second replica of three is slow too. The product no longer does, since it [calls at most one node of each job slow](../docs/replication.md#slow-nodes) |
| `InboxTest` | The bound of 64 MiB, which it reads from the code, and that a frame for many recipients counts once |
| `ChainStoreTest` | That a kill keeps the last write. The store goes back to its last sync by design, and the log supplies the rest. It had also stopped asserting that an erased body is withheld before its file is rewritten, which `e6326ab5` put back |
| `LongBacklogTest` | That a listener is told of the whole backlog in order, which `SendingAheadTest` asserted |
| The adversary's `Secrets` | It excuses more: any entry of the dishonest member's counts as vouching, and so does seating a role |

The checker's new excuses for restores apply only to runs that have one, and 0.2.0's simulation had none. Two are wider than the manual's limits. Any send that is given up after a
restore is excused, even one that never left its device. And once an entry is lost for good, a key that goes to someone who was never a member is no longer a leak by that fact alone.

## The last check for 0.3.0

The runs above never showed a backlog clearing, left one pause unexplained, and tried no lying relay. A model that had written none of the product ran these to close those gaps,
and judged them against the brief and [the guarantees](../docs/guarantees.md). It then wrote the one fix below, which nobody else has reviewed.

### Method

Four stores and three gateways each had a 4-core AMD EPYC virtual machine, and the witness a 2-core one. There were three shards, with default settings and heaps, after `tune`.
`chaos record` had a 4-core machine, `blackbox` an 8-core one, and the bench's 3,011 devices two more. The bench sends 800 messages a second, and 8,000 for 15 s, and ends quietly so that every send must finish.
All three loads change the members of conversations. [`lab/fault-schedule.tsv`](../lab/fault-schedule.tsv) lists the faults. Disks were synced after setting up and after a data folder was replaced, but not just before a power cut.

```sh
./chainmail cluster create --dir lab --hosts a,b,c,d,e,f,g,h --nodes 7 --stores 4 --shards 3   # then add browsers' certificates
./chainmail chaos record --dir lab --out run1 --seconds 530 --seed 28001
python3 -m blackbox.record ../chainmail lab run2 --seconds 520 --browsers 3 --page https://a:7001/
./chainmail bench workloads/fault-backlog.json --dir lab --scale 0.02 --no-rehearsal --allow-starved --listen 0.0.0.0:6999 --workers 2
```

The first run was on `f5bc90b3`. The second was on `081aeba8` with the fix of `250dbe19`. For lack of time it had two browsers, and left out the 115 s of slow machines from the schedule and the workload.
Later commits have not run on separate machines.

### What was judged

| | First run | Second run |
|---|---|---|
| `chaos`: saved, and refused | 44,316 and 1,882 | 32,830 and 2,068 |
| Its changes of members | 192 | 132 |
| `blackbox`: saved, and refused | 33,073 and 32 | 24,654 and 21 |
| Its browsers' sends, and the times that one was killed | 3,105 and 41 | 1,782 and 21 |
| Its urgent files, handovers and sign-ins at a shared PC | 30, 28 and 28 | 26, 25 and 25 |
| Its sends that began with no majority | 642 | 650 |
| The bench's saved messages, each found on the relay afterwards | 504,415 | 412,237 |
| Its measured sends or deliveries that never finished | 0 | 0 |
| Result | All 13 and all 17 rules kept, and no violation in the bench | The same |

The refused sends were strict, cancelled or brief, waited behind a voided one, or came from someone who had been removed. No server's files held the second judge's text, and the Python verifier found all six exports sound.

### How long it took

The bench called both runs spoiled, because four machines in each were starved for some seconds, and its generator ran up to 5 s late in the surge. So these times are not the relay's alone.

| After | Result |
|---|---|
| All servers lost power for 2 s, four times | Every shard gave receipts again 7 to 9 s after the cut. The bench's backlog was delivered 11 to 14 s after it, and the last waiting send of `chaos` was saved within 16 s |
| A second store lost power beside a dead one | Its shards gave no receipt for 8 to 9 s |
| The stores were cut from each other for 10 s | Receipts resumed 1 s after the cut ended |
| The surge, during which a store lost power | Deliveries took up to 21 s, and the backlog was gone within 10 s of the surge's end |
| A gateway lost power, or devices could not hear it | Delivery p99 in the worst second was 1.2 to 2.1 s |
| Any other fault | No shard of `chaos` paused for over a second |

| Slow machine | `cluster status` named it | Delivery p99 in the worst second as it began |
|---|---|---|
| A gateway's packets delayed by 150 ms | Within 5 s | 604 ms, and under 100 ms after 4 s |
| A leader's packets delayed by 60 ms | Within 5 s | 421 ms, and under 100 ms after 4 s |
| 5% of a gateway's packets lost | Within 5 s, but no longer during the last 6 s of the loss | 290 ms, and under 100 ms after 4 s |
| A leader's disk limited to 20 operations a second | Within 5 s | 70 ms |

`cluster status` also named a node six times when we had slowed none: during the bench's import, after a refill, in the surges, and after restarts. While nothing that n1 sent reached another node, it said
"UNAVAILABLE: every gateway is down", as n1 saw it, although the cluster was serving. The slowest send of `blackbox` was a browser's, at 31 s. Its machine was nearly full, and it notes a browser's receipt only at the next read, but we did not trace that one.

**The pause of 5.6 s did not come back, so it is still unexplained.** We gave one shard three 2-core stores, a gateway and a witness, and ran `workloads/fault-refill.json` with `chaos record` beside it.
The leader lost power, and 50 s later lost it again and came back with the disk from the first cut. The longest stall was 182 ms, over 93,422 messages. The old and empty disks of the two runs above caused no pause either.

### A follower stayed behind after a restore

On that cluster, three members piped ten lines a second each into two wards, while two others followed both. Every store was backed up, a member was removed, and every store then lost power and was given its backup.
A script, which is not in the repository, ran `cluster resume`, and compared every receipt and every read with what a new device read at the end.

All 3,347 saved messages were there once and in one order, six sends were of unknown fate, and the removed member read nothing that followed. But **one `read --follow` never went on into the successor**, and another did so 15 s late.
Each shared its device's folder with a second follower. Only the process that checked the successor's founding was woken, because it keeps its verdict in a note, and other processes watch only views.
The simulation has no two processes on one device, so it could not see this.

`250dbe19` writes the closed part's view as well, and has the other processes take the restore notice from the store. Its story in `RestoreTest` fails without that. We repeated the restore once with the fix.
It saved 2,916 sends and left six of unknown fate, and each follower that was still a member went on within a second of the first receipt. The slowest sends took 27 and 29 s.

### A lying relay

On one machine and on `f5bc90b3`, `./chainmail demo` showed a swap as a broken link, and a fork to both sides in 1.4 s, with evidence that verified offline. All 245 tests of `org.chainmail.lab.liar` and `DetectionTimeTest` passed.
Those are the authors' own scenarios. No new lie was tried.

### Not checked

These runs had no browser in a restore, no proxy, and no browser but Chromium. They had no skewed clock, full or damaged disk, lost zone, rollback of every disk, revocation, erasure or legal hold.
The store that heard nothing led no shard, so no leader was tried that way. The load was a fiftieth of the hospital's.
