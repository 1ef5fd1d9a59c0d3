# One replica's pledge let one old disk close a shard

**Found by** an independent check by a model, on real processes, with three replicas and with five.

**How it showed.** The link between A and B broke, so B shunned A. C heard both, and saved a message with A. Then A fell silent, and B and C restarted, C on an old disk. B closed the shard, though A had everything.

**Cause.** [The earlier fix](bug-stale-pledge-closed-a-shard.md) asked only whether B itself still shunned A. That says nothing of what C did with A.

**Fix.** Every voter that answers must say that it shuns the silent ones, and B must hold that pledge from each that has restarted (`Readmission`).

**A wrong first guess** went by B's disk alone. That passed the case with three. With five, the others can take their pledges back while B is down, and the check's script still failed. **The second** asked nothing of voters that had run on. A second check by a model closed the shard by pausing them where the first had killed them.

**Not chosen.** To have B hold the pledges of voters that have run on too: their logs hold all that they promised, and one that is ahead of B could never have its pledge held there, so nobody would close a shard that was resumed.

**Tests.** `RolledBackTest.norDoesAPledgeThatStandsIfItsHolderWentOnWithTheSilentReplica` and `FiveReplicasRollbackTest.pledgesThatWereTakenBackWhileTheirHolderWasDownCloseNothing`, each seen to fail first.

**Cost.** A shard that was truly rolled back waits for a silent voter, until that is started or abandoned, unless all the disks are from a time when they shunned it.

**Left,** by reading. With five, B can still close if it was down when C took its pledge back, C's disk is from before that, and the third that answers never stopped shunning the silent ones.
