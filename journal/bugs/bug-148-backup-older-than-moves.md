# Backups that were older than two moves never elected a leader

**Found by** an independent check by a model, on real processes. The shard and placement stayed without a leader, and `cluster resume` refused.

**Cause.** The restored log named the old voters and the map the new ones. JRaft elects by the log.

**Fix.** A replica of a closed shard, or of the meta group, whose configuration is older than the map's and names a node that has left, takes the map's voters. A leader with such a configuration changes it.

**Test.** `ClosedShardTest.backupsFromBeforeMovesAreServedByTheNodesOfTheNewerMap`, for one move and for two.

**Cost.** None. If every replica has moved since the backup, its data is only in the drained nodes' backups. The operator copies it to a present node, which [gives it back](bug-new-set-aside-files-not-served.md).
