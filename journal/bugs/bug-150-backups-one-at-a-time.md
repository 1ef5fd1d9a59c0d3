# Backups that were given to running nodes one at a time were overwritten

**Found by** an independent check by a model, on real processes. Three nodes were installed empty and then each given its backup. All 300 messages were gone, under Healthy.

**Cause.** The empty shard closed and elected leaders, and once its term passed the backup's, Raft took its empty log for the better one.

**Fix.** Each replica notes the best log that its shard closed with. One that comes later with more does not join: it has the others set their files aside and start again from it. After `cluster resume` devices may have handed entries back, so then the latecomer is set aside, and its files are kept.

**Test.** `ClosedShardTest.backupsThatAreGivenOneAtATimeToAnEmptyShardAreKept`.

**Cost.** The files that a closed shard sets aside stay until the operator deletes them. Raft messages say whether their sender is closed.

**The first fix missed a second restore,** as an independent check by a model showed: the earlier notice passed for a resume, and a backup that was already closed was compared with nothing. A shard that closed empty now gives way to either. [Two closed histories](bug-new-returning-closed-replica-wins.md) are told apart by their terms.
