# A backup of a replica that had not refilled was called good

**Found by** an independent check by a model, on real processes. `cluster backup` exited with 0 and held nothing.

**Cause.** Every open replica was copied, whatever its state, and one that was not open was left out silently.

**Fix.** Each shard of which the node is a voter must be open, serve, know a leader, and have applied what that leader had. The backup waits 15 s for that, and is otherwise refused. It holds only committed entries, and its snapshot is checked record by record.

**Test.** `BackupTest.aReplicaThatHasNotBeenRefilledIsNotBackedUp`, which failed before the fix.

**Cost.** No backup can be taken of a shard that has no leader. Stop the node and copy its folder then.
