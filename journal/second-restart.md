# Restarting beside a dead replica

## The problem

A restarting replica cannot tell whether its disk is old, so it waited for every other replica's word
([returning-replicas.md](returning-replicas.md)). With one node dead, any second restart stopped the shard: for
13 minutes in one trial, with four of five nodes up and no disk lost.

## What cannot be had

A has been silent for a while. In one future B crashes, returns with a disk from now, and must serve with C. In
another, C is cut off, A returns, A and B save a message, and B then crashes and returns with a disk from now. B
and C see the same in both. So either B waits for A in the first, or A and B may not serve without C in the second.

| Option | Verdict |
|---|---|
| Wait for everybody | The outage above, after the most ordinary pair of events |
| A lease: B keeps away from A for some seconds after last hearing C | Both futures recover by themselves, but safety would rest on clocks, and a B that takes longer than the lease to reboot is stuck as before |
| Drop A from the voters, by a log entry | Two voters of two, which JRaft supports. But putting A back needs a leader and two more entries, B's old disk may predate the entry, and five replicas that have shrunk to four commit with fewer disks than were asked for |
| **B pledges to C to shun A, and needs C to take that back** | Raft's quorums and log are untouched, and no clock is trusted. The second future waits for C |

Only the last was built. Its cost is confined to a second failure that begins between A's return and one round trip
later, or a partition that moves straight from A to C after more than 6 s. That is why the pledge waits 6 s, and is not made at once.

Pledges are stored, so B and C can also restart together. Either B's disk is current, and it has forgotten nothing, or C's is, and its
record is true. Neither's own record is believed afterwards: each is set right from the other's answer.

## What the model showed

`RaftModel` calls the real `PledgeRule` and `ReturnRule`. Any replica may begin to shun any voter at any step, which covers one that is only
paused, and an old disk may show any pledge that was ever made.

| Left out | Found after |
|---|---|
| The holder's disk must first reach the pledger's position | 9,191 states (2.8 million with five replicas) |
| Taking a pledge back needs its holders | 17,365 |
| A restarting pledger takes its pledge up again from the holders | 36,324, with two lost disks |
| A restarting holder keeps only what the pledger repeats | 181,666, with two lost disks |

| Voters | Bounds, besides one lost disk and two terms | States, all safe |
|---|---|---|
| 3 | Anybody shuns anybody once | 821,724 |
| 3 | The same with two lost disks | 2,842,941 |
| 3 | A restart too; a follower shuns the leader, or the leader a follower | 6,633,111 and 5,721,536 |
| 3 | Two shunnings, by two replicas or of two | 3,878,823 and 1,404,082 |
| 3 | Three terms | 3,618,516 |
| 3 | A move | 14,198,781 |
| 5 | A follower shuns the leader, may take that back, and loses its disk; one bystander campaigns | 30,731,872 |
| 5 | The leader shuns a follower for good, and loses its disk | 12,012,808 |

Five replicas with every node campaigning, five with two shunned at once, and three with a restart and any pair shunning, did not finish in the
time given (4 to 20 minutes). `SilentReplicaTest` runs two dead of five on real nodes. The model has no `cluster abandon`, which is
by construction the same as starting an empty node.

A first check of five replicas had one term. It passed in four seconds, and could not have failed, since nobody could be elected.

## On real processes

Three local nodes with start-up caches, three senders, and one node dead for 10 s. From killing a second to the next receipt took
3.7 and 2.1 s with its own disk, 2.2 s with an old one and 2.2 s with an empty one, at a load average of 30 to 50. Nearly all of it is Java starting.

## Later

[One more case](bugs/bug-014-waiting-for-a-third.md) no longer waits.
