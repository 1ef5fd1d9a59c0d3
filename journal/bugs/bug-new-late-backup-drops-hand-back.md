# A backup that came after `resume` dropped what had been handed back

**Found by.** An independent check by a model, on real processes.

**How it showed.** The stores started empty, and the operator resumed. A device handed back a message and its scan. The stores were then given their
backups. The message was missing until its holder reconnected, and the scan for good.

**Cause.** A gateway that had stayed up took its place in the old log for one in the new, so told no device to sync. Files were offered once for each restore notice.

**Fix.** Each new leader of a closed shard has devices sync. A device that finds entries missing offers its files again, and so does one that has ever given that shard a file.

**Test.** `HandBackTest.aFileGoesBackAgainWhenTheClosedShardGoesOverToALateBackup`. It restarts every node, so only the finder's script showed the gateway's part.

**Second fix.** A file was not offered again if its only holder was offline meanwhile, and a colleague gave the entries back first. A device now puts a chunk of 32 bytes ahead of the files that it hands back. It asks for that on each connection, and offers them again if it has gone. `aFileGoesBackAgainThoughItsHolderMissedTheLateBackup` was seen to fail.

**Cost.** A closed shard's change of leader costs each connected device a sync. A device that has handed back a file makes one small request to that shard on each connection.
