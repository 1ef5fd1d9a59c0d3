# A closed shard seemed to have applied every index

**Found by** a full run of the tests. A replica that held a rival history stopped with a fatal error, where it should have given way. A fix of the same day had made this.

**Cause.** The panel that stands for a closed shard had the largest index, and a panel's index counts as applied. So the check for a contradiction looked past the end of the log. We first suspected equal terms, and a race with the applying thread.

**Fix.** Its index is below any entry.

**Test.** `ClosedShardTest`.
