# A hung node voted beside the one that had replaced it

**Found by** an independent check by a model, on real processes. n2 hung and was started elsewhere with an empty disk. When the old host woke on the other side of a partition, two messages were saved at one index.

**Cause.** Links knew a peer by its name alone, and the old process still took itself for confirmed.

**Fix.** `Runs` numbers each start, and links carry every number that their ends know. A node deals with no run below the highest that it has heard of, and stores that before it answers a probe. A replica votes only once the others have answered it, so by then its predecessor can join no majority. The number starts from the clock, but a peer that knows a higher one corrects it, so safety rests on no clock.

**Test.** `ReplacedNodeTest.aHungNodeThatWasReplacedNeverVotesAgain`, which failed before the fix.

**A wrong first try** let a process correct its number only before its first link. After a fast clock, a node that first met a peer with an empty disk then took itself for replaced.
It may now do so until one of its replicas is confirmed (`aNodeWhoseEarlierRunHadAFastClockIsNotTakenForReplaced`).

**Not taken:** keeping the last process heard, with no order. Two that start together could each win one peer. Nor does the replaced process exit, since its service manager would start it again and the two would take turns.

**Cost.** A small file, `runs`, and a longer greeting, which 0.3.0 ignores. A node cannot go back to 0.3.0 beside nodes that have heard its new run. A shard of one replica has no peer to fence it.

**A host that was rebooted** took the name back, as an independent check by a model suspected: its new run was the highest, so at any break in the replacement's links it fenced that for good, from an address that devices were not sent to.
A folder now notes its last run in which a replica was confirmed. If another has run since, peers take it only over a link that they dialled, which is at the map's address (`aHungHostThatIsRebootedDoesNotTakeItsNameBack`). An old disk at a new address needs `cluster add` first.

The same check then showed a neighbour that had been off too letting the old host in, and spreading its run. Each run now says which it is known to follow, and one that skips a known run counts for nothing (`RunsTest`).
That made two nodes with old disks wait for each other's dial, which `RolledBackTest` caught. The one that refuses now says who it is first.
