# An honest node was blamed for another's altered entries

**Found by** the simulation, once a lie excused a broken link only while it lasted (seeds 2, 60 and 19 more of 600).

**How it showed.** A node altered entries, and the device rightly raised an alarm and went to another. It then raised one more for each altered entry, naming the honest node, and left that too.

**Cause.** Pushes from ahead of the view are kept unverified until the view reaches them. A broken link names the node that the device is with at that time.

**Fix.** Each is kept with the address of its node. The alarm names that, and the device leaves a node only for what that node sent.

**Wrong guess.** Dropping them when the connection changed. After a restore such a push can be the last copy of a message, as an older test showed at once.

**Test.** `FoundBySimulationTest.anHonestNodeIsNotBlamedForWhatAnotherPushedAhead`, which failed first.

**Cost.** None.
