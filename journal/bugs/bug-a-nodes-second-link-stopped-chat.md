# A node's second link stopped chat beside a dead witness

**Seen.** `RolledBackWitnessTest` timed out once, on a send after one of two witnesses had been killed. The same commit passed elsewhere.

**Cause.** A witness tells a link of a break if another process of the same node has connected since, because the first may be a resumed snapshot.
It took any newer connection for such a process. But each node has a second one, for its last heads, which it dials up to a second later.
So the node's next word was answered with a break, however much later it came. After a break a node must hear both of two witnesses, and one was dead. Each replica took the lead in turn and met the same. 0.6.0 has the same code.

**Wrong guesses.** That the first receipt could leave before the leader had heard both witnesses, and that a cold witness had stalled for 2 s.
The test's steps, repeated 32 times, never hung. But twice the leader that had just given a receipt gave way, which neither guess explained.
The test usually passed because it sent before the second links were up. With 1.2 s before the kill, two runs of three hung.

**Fix.** A link counts as another process once it has pinged or lodged, as a node does at once on its link for words, and never on the other.

**Test.** `LodgementStoreTest.aNodesLinkForItsLastHeadsIsNotTakenForAnotherProcess`. With the fix, nine runs of nine with that pause went on.

**What stays.** A real stall of 2 s while one of two witnesses is dead still stops chat. That is a known issue.
