# A replica whose log was missing dropped new commands

**Found by** a model, reading the code. A lone replica started an empty log, and reported commands as done while it skipped them.

**Cause.** The machine was ahead of the log, and commands up to its position are taken for ones that it already has.

**Fix.** If no log reaches what a machine has applied, the shard closes, and a snapshot of that machine becomes the best log.

**Test.** `ClosedShardTest.aLoneReplicaThatLostItsLogClosesAndStillAppliesWhatItCommits`.

**Cost.** None.
