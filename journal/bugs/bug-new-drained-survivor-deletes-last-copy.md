# A node that was drained while away deleted the last copy

**Found by** an independent check by a model, on real processes. Two nodes were restored, and the third was abandoned and drained. When it returned it deleted its replica, which alone held a saved message.

**Cause.** A node deleted any replica that the map had taken from it.

**Fix.** It does so only if that replica has followed the present leader. Otherwise it sets the files aside, and deletes them only once it sees the shard open and whole. If the shard is closed they stay.
They are [given back](bug-new-set-aside-files-not-served.md) if the node holds the shard again, or once the operator has copied them to one that does. The node logs that.

**Test.** `ClosedShardTest.oneThatWasDrainedMeanwhileKeepsWhatOnlyItHolds`, which failed before the fix.

**Not taken:** moving the shard to that node unasked. It would move back and forth for as long as the folder is there.

**Cost.** A node that has left the cluster may keep old files, which no erasure reaches, until its disk is wiped.
