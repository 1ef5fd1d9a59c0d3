# A backup that did not fit stayed on the disk and stopped all sends

**Found by** an independent check by a model, on real processes. Each node filled its own disk and left the draft there, while `cluster status` said Healthy.

**Cause.** Nothing measured the room, a failure kept its draft, and the status knew nothing of the floor of free space.

**Fix.** `Backups` refuses one that would not fit above the floor, and deletes its draft on any failure. Nodes report a disk at the floor, and the verdict is `DISK FULL` if a shard would refuse a send.

**Test.** `BackupTest.aBackupThatWouldTakeTheNodesFreeSpaceIsRefusedAndLeavesNothing` and `ClusterReportTest.aClusterThatWouldRefuseASendIsNotCalledHealthy`.

**Cost.** None.
