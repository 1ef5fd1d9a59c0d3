# Resumed followers led on links that had outlived the rollback

**Found by** a model, as it reran the script of an independent check. It showed in one run of two, whose logs were not kept.

**How it showed.** Three nodes were frozen, copies of their disks saved one more message, and two of the frozen ones were then woken. One led, and the shard stayed open.

**Likely cause,** from reading. A node takes a link that still answers as proof that it was not resumed. But if the undone future began with a restart, nothing was written to the old link, and its witness still holds it.
A witness told what it held only as a link began, and turned an old link away only once that node had lodged on a newer one. A follower may never have.

**Fix.** If a node has opened a newer link, a witness tells an older one every word before its next answer. Nodes already read such a frame.

**Test.** `LodgementStoreTest.aLinkThatOutlivedAnotherProcessOfItsNodeIsToldEveryWordBeforeItsNextAnswer`.

**A node that was down or cut off throughout** the undone future opened no newer link, and so was told nothing. That was from reading. Nodes ping at least once a second, so a witness now also tells every word to a link that has been silent for 2 s, before it answers.
The tests are `LodgementStoreTest.soIsOneThatHasBeenSilentButNotOneThatKeptPinging` and `ResumedMemoryTest.nodesWhoseLinksOutliveTheRollbackHearOfIt`. Neither was run without the fix. It costs one frame after each stall.

**Left.** A snapshot that is resumed within 2 s of the node's last ping.
