# After ten seconds of silence, nodes waited for a dead witness

**Found by** an independent check by a model, of [the rule for resumed memory](bug-resumed-memory-heard-one-of-two.md).

**How it showed.** One witness of three was dead, and the other two were frozen for 13 s. Chat then waited until the dead one was back.

**Cause.** A node closed a link that had been silent for 10 s. With none left it might have been resumed from a snapshot, and so had to hear all three, in case one had lost its disk.

**Fix.** It keeps the silent link open beside the new one. If that answers a ping which was sent after the new link began, both lead to one process, which has forgotten nothing.
Every receipt is held by one of any two members, so two such witnesses expose any rollback. A witness no longer closes an old link for a late word, which it still ignores.

**A wrong first guess** was that a link which answers again shows that the node was never resumed. But a link that carried nothing in the lost future outlives the rollback. The model reuses an index if one such witness is enough.

**Tests.** `WitnessRuleTest`, `ContinuityTest`, `ReachTest`, and `NoWitnessTest.chatGoesOnWithoutADeadWitnessAfterTwoLongSilencesOfTheOtherTwo` on real processes.

**Cost.** One more socket for each silent witness. After a cut, chat also waits for TCP to send again on the old link, which can take about as long as the cut did.

**Left.** The wait stays if one of the two restarts while the other is out of reach, or if a cut lasts two minutes, when their kernels drop the old links (`NoWitnessTest`, expected to fail).
The nodes then see just what they would had they been resumed, after a receipt on the dead witness and on one that has since got an old disk. `WitnessRuleTest` shows the index that going on would reuse.

[A new key of the authority](bug-new-key-stopped-chat-beside-a-dead-witness.md) caused that wait too.

| Weighed, and not built | Why not |
|---|---|
| Compare the node's own ticks with a witness's clock | It only bounds how long the lost future was, and a receipt takes a millisecond |
| Trust a link to the authority, or to another node | They share hosts with the nodes, and go back with them |
| Trust a restarted witness that still holds the node's last word | So does one whose disk was copied with the nodes' |
| Have a witness name its process as a link begins | It would end the wait after a long cut, and needs a new field |
