# An honest node was blamed for another's altered entries

**Found by** the simulation, once a lie excused a broken link only while it lasted (seeds 2, 60 and 19 more of 600).

**How it showed.** A node altered entries, and the device rightly raised an alarm and went to another. It then raised one more for each altered entry, naming the honest node, and left that too.

**Cause.** Pushes from ahead of the view are kept unverified until the view reaches them. A broken link names the node that the device is with at that time.

**Fix.** They are dropped when the connection changes, and read again like any other gap.

**Test.** `FoundBySimulationTest.anHonestNodeIsNotBlamedForWhatAnotherPushedAhead`, which failed first.

**Cost.** A device that changes nodes while it is behind reads up to 256 pushes again. A push that was dropped unverified raises no alarm.
