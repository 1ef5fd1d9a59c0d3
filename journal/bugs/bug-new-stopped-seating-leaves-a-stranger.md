# A seating that was stopped left a stranger in a ward

**Found by.** An independent check by a model, on real processes.

**How it showed.** A wrong list was being seated when the node died, and the program was stopped. The run with the right list ended with 0, and she stayed for good.

**Cause.** `pipe`'s `status` waited only for changes that the same process had asked for. Her addition landed after it, and passed for one made by hand.

**Fix.** `status` and `members` wait for every change that the device has pending in that conversation. The next check found that such a change can found a successor, so they choose the part after the wait.

**Test.** `OutboxIT.aPipesStatusWaitsForChangesThatAnEarlierRunLeft`, which failed first, and `RestoreIT.aStatusFollowsAChangeIntoTheSuccessorThatItFounds`.

**Cost.** A change that cannot land makes them fail after `--wait`, until it lands, expires or is cancelled.
