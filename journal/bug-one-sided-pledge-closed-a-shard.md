# One replica's pledge let one old disk close a shard

**Found by** an independent check by a model, on real processes, with three replicas and with five.

**How it showed.** The link between A and B broke, so B shunned A. C heard both, and saved a message with A. Then A fell silent, and B and C restarted, C on an old disk. B closed the shard, though A had everything.

**Cause.** [The earlier fix](bug-stale-pledge-closed-a-shard.md) asked only whether B itself still shunned A. That says nothing of what C did with A.

**Fix.** B must also hold, on its own disk, the pledge of each voter that has restarted to shun the silent ones (`Readmission`).

**Not chosen.** To go by the pledge in C's answer, which may be from its old disk. To ask it of voters that have run on too: their logs hold all that they promised, and one that is ahead of B could never have its pledge held there, so nobody would close a shard that was resumed.

**Test.** `RolledBackTest.norDoesAPledgeThatStandsIfItsHolderWentOnWithTheSilentReplica`, seen to fail first.

**Cost.** With three replicas none was found, since C waits for A in any case. With five, a shard that was truly rolled back can now wait for a silent voter, until that is started or abandoned.
