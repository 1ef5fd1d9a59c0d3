# No leader was elected when one replica was over 128 MiB ahead

**Found by** an independent check by a model, on real processes. Both followers stopped at 134 of 167 MiB, until they were restarted.

**Cause.** A follower takes no more once 128 MiB wait in memory to be applied. A new leader commits nothing until a majority holds its whole log.

**Fix.** A follower that is refused for that reason, and has applied all that its leader calls committed, restarts its replica within the process. Its entries are then on the disk alone.

**Test.** `LargeBacklogTest.aShardElectsTheOneReplicaThatIsFarAheadOfTheRest`, which timed out before the fix.

**Not taken:** lifting the limit, which could exhaust the heap, or sending the leader's applied position, which a backup does not have.

**Cost.** The store is opened again for each 128 MiB of such a backlog.
