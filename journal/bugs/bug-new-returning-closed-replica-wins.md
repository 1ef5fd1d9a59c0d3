# A replica from an earlier restore overruled a later one

**Found by** an independent check by a model, on real processes. A shard was restored twice, the second time without n3. When n3 returned, the others were set aside, and a message that had been handed back was gone.

**Cause.** Both histories began at the same backup and counted their terms up from it. So the one with more elections won, and two could even hold different entries at one term and index.

**Fix.** When a majority of a closed shard's replicas start, they move to a term above the time in milliseconds, and above any that the witnesses have heard of. The term is so the closing's id, and Raft itself prefers the later history.
The replica that loses is set aside, even if a snapshot would have replaced it, and [gives back](bug-new-set-aside-files-not-served.md) what only it held. So a wrong clock beside an emptied witness can change the winner, but loses nothing.

**Not taken:** an id beside the term. Replicas close one by one, so they would have had to agree on it, and every Raft message to carry it.

**Test.** `ClosedShardTest.aReplicaOfAnEarlierClosingDoesNotOverruleALaterOne`.

**Cost.** A closed shard's terms have 13 digits.
