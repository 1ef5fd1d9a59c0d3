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
