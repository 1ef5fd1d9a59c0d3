# Tests that failed by chance

A run of the whole suite failed on code that had just passed it. We did not have its log, so we
read the tests that use sockets, processes or threads for races, and then ran them where races show: on 2
cores, and with their processes stopped at random for 0.2 to 1.5 s every few seconds. We do not know which
of the causes below it was, if any.

| Option | Why, or why not |
|---|---|
| Run a failed test again | The first failure that we caught was a bug in the product, and it would have been hidden |
| Longer pauses | They make a race rarer, and the suite slower |
| Hold the system in the state that the story needs, or wait for that state | Chosen. Each assertion stays |

## Caught by running

| Test | Cause |
|---|---|
| `WitnessTest`, on 2 cores | The product. A notice from a witness that had since lost its disk passed for the new one's listing, so no device refilled it |
| `ForkTest`, with random stops | The test asked for a summary and then for the entries that it named. If the device joined between the two, it fetched all its history, which the test then said it should not hold |
| `PushSenderTest`, on a loaded machine | The stand-in was told to fall silent from outside its event loop, so that could take effect late. Found by reading, and not reproduced |
| `FirefoxTest`, on a loaded machine | An urgent banner moved the list during a click. Such tests now wait for the banner. Found by reading, and not reproduced |
| `chaos`, seed 5070 | The run ended while a founding was pending ([fault-runs.md](fault-runs.md)) |

## Found by reading

None of these was seen to fail.

| Race | Now |
|---|---|
| A port was taken from the system, released, and bound later | `Ports` reserves ports below the range of outgoing connections, and holds a lock on them until the process ends |
| Looking at a block of ports bound each for a moment, under its holder | It locks first, and then looks |
| The leader had to be killed within one round trip of a race's first win | The losers' answers are held in the proxy |
| A send had to reach an isolated leader before it stepped down | The leader is frozen until the send has left |
| A device was enrolled and used before every node knew it, which takes seconds after the authority restarts | Enrolling waits for each node's directory |
| Leaders moved back to restarted nodes during the next test | Each test begins once every node leads its share |
| A folder was copied or searched while its server replaced files | The copy waits until every thread has stopped; the search passes over a file that has gone |
| Properties drew a new seed for each run | Each has a seed |

## What still depends on time

The product has timeouts, and a machine that stalls for longer at the wrong moment can still change a story.
A node that is silent for 0.8 s loses its lead, which a few tests of `consensus` assume does not happen within
some milliseconds of looking. A closing device waits 2 s for the keys that it owes, which one test of
`KeysTest` relies on.

## Tests that had become less strict

A model that had written none of these changes reviewed each.

| Test | What had gone | Now |
|---|---|---|
| `HandoverRuleTest` | That a slow follower is passed over, and what happens when two of three nodes are slow | Both are tested. With two slow nodes the lead stays, unlike in 0.2.0, since every majority has a slow disk |
| `InboxTest` | Overflow by many messages, and that a frame for many recipients counts once | The first is back, and `DispatchTest` has the second |
| `ChainStoreTest`, the kill | The later write never reached the disk, so nothing had to be dropped | The store is killed with that write in its logs, whole, altered or shortened. It must drop it, and then take it again |
| `LongBacklogTest` | Every message in order after a backlog, a chain that does not extend the device's, and a send that landed unheard | All three are back. The other cases were about sending ahead, which is gone |
| The adversary's `Secrets` | Two excuses took any entry of a removed member for her word, even one from before what she was said to vouch for | Her entry must be at or after it |
| `AppRoutesTest` | It waits for a refusal that it used to see at once | Kept. The file is read in a later step |
| The second judge | It passed over the remark that a message had expired | Its new rule is sound, and now also refuses words or urgency in such a remark |

## A retry that had to land twice

`LeaderLossTest` sabotages deduplication, and needs a retry to land before its sender learns that the first try did. It failed in two whole runs of four. We first blamed the leader's replay of missed pushes, and
took that out of the sabotaged relay, but it failed again. The kept records then showed the sender saved two round trips after it connected, which is a read. The sabotaged relay now takes 2 s over a read. The assertion is unchanged.

## A port that was its own lock

`SampleProxyTest` could not bind its name server. `Ports` holds the first UDP port of each block as a lock, and also gave that number out, once in 50 times. It now skips it.

## Output that the applying thread releases

`UnwitnessedLeaderTest` gave the witnesses' answer and at once asserted what had been shown. The test was at fault. The
applying thread reports a commit before it listens for that answer, so an answer that comes in between is acted on a
moment later, and still in order. With 100 ms planted between the two, the test failed as it had in the suite. It now waits
for the same list, and passes with that pause.

## A search with planted pauses

Load alone seldom shows such a race, so we ran the tests under a throwaway Java agent. It did two things:

- It paused a thread for 1 to 25 ms at the start of a task or callback, and after it completed a future, wrote to a socket,
  a file, a volatile field or a concurrent collection. Each second another eighth of those places was slow (half, for
  writes to sockets and completions), and no thread slept over a fifth of its time.
- Whenever the test's own thread was woken, every other thread waited up to 20 ms for it to block again.

The race above then failed in 4 runs of 8. So one clean run of a class leaves an even chance for a race like it, and
more for a narrower one. The machine's load was 15 to 180 on 32 cores.

| Classes | Pauses in | Runs of a class | Failed |
|---|---|---|---|
| 172 that run in one process. One of the two rounds had only the first kind of pause | The test's JVM | 344 | 0 |
| 91 of `lab`'s clients, fault runs and benchmarks | That and the servers | 91 | 1 |
| 98 of the browsers and the lying relay | The test's JVM | 103 | 5 |
| 64 of the commands | That and the servers | 64 | 1 |
| Those that were new or had just changed, and their neighbours | The test's JVM, and the servers of most | 146 | 2 |

We traced none of those failures to a race:

- `PlantedDelayTest` found the load generator later (884 ms) than the planted sync (830 ms), at a load of 140 and with
  the agent's pauses in the generator. The report was right. The test needs a machine that keeps up with 100 sends a second.
- Five classes of the browsers timed out while the whole machine stood still for five minutes. Each passed
  when run again.
- `ObjectStorageIT` saved a file while its S3 server should have been frozen. We first suspected that a restored cluster
  had not yet taken up its bucket, but its map names the bucket from the start. The shell that had started the search
  ended 7 s before the class did, and the kernel continues the stopped processes of a group that loses its parent. That
  fits, and we did not reproduce it.
- Two needed the page, which that build had left out. They pass with it.

Most of the simulation's classes were left out, since a seed decides what they do.

## Ports were running out

`Ports` has 250 blocks, and a JVM holds each that it takes until it ends. The suite's JVMs were used again without limit.
The 91 classes above took at least 108 blocks, and we estimate 300 for the suite. In a model of its queue, with the
recorded times varied by a fifth, 175 to 230 were held at the peak. Nothing had failed yet, but a few more clusters would have made
it depend on which JVMs happened to be ended.

| A JVM is used for | Blocks at the peak, median of the model | JVMs started |
|---|---|---|
| Any time | 211 | 334 |
| 10 minutes | 154 | 348 |
| 5 minutes (chosen) | 98 | 357 |
| 200 s | 82 | 376 |

Smaller blocks would leave a cluster no room to grow into. Releasing a block when its cluster closes would take it from
tests that open the cluster again.

## A ward founded before the relay had answered

`OldRevocationTest` waited for a new device to know of a revocation, took it offline, and had it found a ward. The test was
at fault. A witness passes revocations on too, and a device that has never heard from the relay does not know the shards, so
its founding rightly waits. With the relay's thread slowed, the test failed 3 times in 3, as it had in the suite. It now waits
for the device to catch up, and passed 10 times in 10. We read every other test that takes a device offline, and slowed in
turn the relay, the witness and the devices under each story of the lying relay. Three more had leant on start-up, and so had a browser's test (below).

## A search with slow threads

The agent above had missed that race: its pauses were too short, and did not come several times in a row for one thread. So we
paused threads from outside Java, with a throwaway library that wrapped `epoll_wait`, the waits and signals of condition
variables, writes and syncs. For a few seconds at a time it slowed some threads, or all that share a name, by up to 80 to 400 ms
at each of those calls. It reached the servers and commands too. Slowing one named kind of thread throughout found races of
start-up soonest. The search ran on 14 shared cores, at a load of 90 to 290.

| Classes | Runs of a class | Failed |
|---|---|---|
| 39 of the lying relay | 1,294 | 8 |
| 151 other short ones | 2,031 | 2 |
| 20 of `consensus`'s clusters | 174 | 5 |
| 65 of `lab`'s clients, fault runs and benchmarks | 71 | 9 |
| 55 of the browsers | 56 | 1 |
| 67 of the commands | 70 | 1, which the search's own class path caused |

Most of the long classes ran only once, so rarer races remain there. `DamagedFilesTest` and `InBrowsersTest` did not run.

| Test | Cause | Now |
|---|---|---|
| `ReturningServerTest` | The product: [a server that hung up during a revocation](bugs/bug-hang-up-during-a-revocation.md) was not waited for | It is |
| `FormerRulerTest` | The product: [a witness that was dialled as it started](bugs/bug-witness-dialled-as-it-started.md) served nobody | It serves |
| `SharedPcTest` | A tab that had yet to connect could not show that it was new, and asked for an invitation. That was so for 6 new tabs in 48 | It waits for the tab to list a ward |
| `StandInTest`, and by reading many in `consensus` | Nodes were crashed in turn, and the rest elected a leader or shunned the first meanwhile | `crashAtOnce` hides the closing of connections until all are down |
| `StandInTest`, `UnwitnessedLeaderTest` | The lead moved in the middle of a story, because one node seemed slower or more remote. 15 ms or 6 ms is enough for that | Nodes of one process report neither. `HandoverRuleTest`, `PlannerTest` and `SlowNodeTest` cover those rules |
| `WithholdingTest` | A device closed, and its 2 s ran out, while the witness was still greeting it | Stories with one witness begin once it has both members' heads |
| `ReturningDeviceTest` | A witness that took a whole round of 200 ms to list a new connection left its check unanswered | Its round is 3 s |
| `WitnessTest` | A check that ended unanswered was taken to have handed a head over | It waits until a witness shows the head |
| `DirectoryTest` | A handshake took over 500 ms, after which a second host is rightly dialled | It forbids a call before then, where it forbade any |
| `ContinuousBackupTest` | A slow search of the bucket came before the snapshot, and the next is put off by 500 times as long | The bucket is down until there is a snapshot |
| `ContinuousBackupTest` | A last write outlasted its node, and the folder could not be deleted | The test waits for it |
| `RelinkTest` | If the rival took over 500 ms, the loser repeated its first try and then waited for an offer. With 2 s planted it failed, and now passes 5 times in 5 | Its soundings are dropped too |
| `LeaderLossTest` | The sabotaged relay's read of 2 s still won against the retry | Reads wait until the retry has landed |
| `LostSiteTest` | Nodes that had just started missed the 3 s for a status, which ended a wait | The wait goes on |
| `BenchCommandTest` | The untimed rehearsal had 30 s to finish. On two shared cores it failed | It has 3 minutes, and passed there. On one core it still fails |
| `PlantedDelayTest` | The generator fell behind, and rightly got the blame | 30 sends a second, for 100, after a longer warm-up. On one core it still fails |
| `FailoverTest` of `lab` | A shard had no leader for 116 s, while one node was dead and another had just been thawed. The logs were lost, and 10 more runs passed. We guess that the thawed node called the cluster settled from before, while it was shunned, but 6 tries did not show that | It waits for every node to say so. The cause is not known |

Our first wait for both heads asked the witness once. Among three witnesses that are still finding each other an ask can be
dropped, so it failed twice in the search itself.

We put the rest down to starvation, and changed nothing: `SiteLossTest` and `SecondRestartTest`, whose nine to twelve
processes had about a core between them, `SituationsTest`, which outlasted the search's limit, and `FramingTest`, whose own
thread was slowed until it could not flood the witness. The tests of `bench` and the fault runs need about two cores each.

## Two more, from whole runs

| Test | Cause | Now |
|---|---|---|
| `PagerScreensTest` | Probably the product: [a read mark replaced an acknowledgement](bugs/bug-a-read-mark-replaced-an-acknowledgement.md) | Fixed there. The test is unchanged |
| `SeatingIT` | It took a pipe's first answer for that to its first request, a `found`. But that delays no send, so a mistaken send's error can come first. Found by reading | It finds the answer by its `ref` |
