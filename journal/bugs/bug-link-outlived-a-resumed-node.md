# Resumed followers led on links that had outlived the rollback

**Found by** a model, as it reran the script of an independent check. It showed in one run of two, whose logs were not kept.

**How it showed.** Three nodes were frozen, copies of their disks saved one more message, and two of the frozen ones were then woken. One led, and the shard stayed open.

**Likely cause,** from reading. A node takes a link that still answers as proof that it was not resumed. But if the undone future began with a restart, nothing was written to the old link, and its witness still holds it.
A witness told what it held only as a link began, and turned an old link away only once that node had lodged on a newer one. A follower may never have.

**Fix.** If a node has opened a newer link, a witness tells an older one every word before its next answer. Nodes already read such a frame.

**Test.** `LodgementStoreTest.aLinkThatOutlivedAnotherProcessOfItsNodeIsToldEveryWordBeforeItsNextAnswer`.

**A node that was down or cut off throughout** the undone future opened no newer link, and so was told nothing. That was from reading. Nodes ping at least once a second, so a witness now also tells every word to a link that has been silent for 2 s, before it answers.
The tests are `LodgementStoreTest.soIsOneThatHasBeenSilentButNotOneThatKeptPinging` and `ResumedMemoryTest.nodesWhoseLinksOutliveTheRollbackHearOfIt`. Neither was run without the fix. It costs one frame after each stall.

## One old link vouched for every witness

**Found by** a model, from reading, and then shown on real processes.

**How it showed.** The nodes were cut off from one witness throughout the undone future, so those links outlived the rollback. The witness that knew of it was then down, and the third had lost its disk. A send was saved at a used index. With two witnesses it took no lost disk.

**Cause.** The old link was told every word, but its witness knew nothing. `Continuity` still took its answers as proof that the node had not been resumed, and so excused the witness that was down.

**Fix.** The frame that ends a silence now makes the link count as a new one to the same process. The node then needs what it does after a longer silence: an answer on a link that was never silent, its whole panel, or two of three that have run on.

**Tests.** `ResumedMemoryTest.aLinkThatOutlivesItVouchesForNoOtherWitness` and `norIsSuchALinkEnoughWithTwoWitnesses`, both seen to fail first. `NoWitnessTest.soItDoesAfterTwoShortStallsOfEveryNode` guards against a needless wait.

**Cost.** While a node reaches just one witness, a stall of 2 s at either end has the effect that one of 10 s had: with two witnesses, that node gives no receipt until the dead one is back or replaced. At level 1, which has no panels, a stall of a node beside any dead witness does that.

**Left.** A snapshot that is resumed within 2 s of the node's last ping (`YoungSnapshotTest`, expected to fail, which shows only that the witness does not tell).
No shorter limit closes that. Telling each link every new word would, at the cost of checking a signature for each other node before each receipt. That was not tried.
