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
