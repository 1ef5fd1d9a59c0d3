# A closed shard that was restored again got no new notice

**Found by** reading. It takes a cluster in which that shard loses its disks and its successor does not.

**Cause.** `cluster resume` issued notices only for shards that had nowhere to go on. Devices hand back entries whenever the relay lists an older head, but look for whole conversations and lost orders to erase only at a new notice.

**Fix.** With no shard waiting, `resume` issues each closed shard's notice again, with the same successor. The relay lets a ward have one successor whichever notice its founding cites.

**Test.** `RestoreIT` checks only that the command does so. The loss itself was never reproduced.

**Left.** `cluster status` does not ask for this `resume`, though the manual does after every restore.

**Cost.** Each repeat has every device look through its conversations once more.
