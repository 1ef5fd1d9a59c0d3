# Nodes saved files into an older copy of the share

**Found by** an independent check by a model. Those files did not open once the right share was back, and every node then refused files.

**Cause.** A node refused a copy only if it predated that node's own last write. The others wrote their marks forward, and outvoted it.

**First fix.** A node refused a place whose mark was behind one that it had read there, and the writer left a warning in a copy that lacked its last object. All of that was in memory. So it missed a swap while every node was stopped, a copy that was seconds old if the writer died, and the empty folder of an unmounted share at the first start after 0.5.0.

**Fix.** What was saved is now part of each shard's replicated state (`RecentObjects`). The leader names those objects with each upload, and in its reports to every node. A gateway looks for them before and after its write, and a cluster adopts no bucket until every shard has had its say. For data of 0.5.0, any cited object stands in for the last. Release 0.5.0 passes the new record over, so it needs no level.

**Not taken.** Recording marks in the cluster's map would change the map, and its backup, every two seconds, and would still miss a copy that is seconds old. Looking for every shard's object at every write would cost a request for each shard, so a node's last write vouches for all that it found before.
A refused chunk is written all the same. Its name is logged by then, and a modified device that cited an object that is nowhere could stop all files.

**Cost.** Two more small requests for each write. A node that starts takes no file until it has heard of every shard. The loss of a shard's last object stops files until it is back, or the operator gives it up.

**Left.** Other shards hear of a file through reports, so for under a second they can save into a copy that lacks only that file. A copy that lacks nothing cannot be told from the original, which is refused in turn if it comes back.

**Why that second is still there.** Only reasoning was tried. The copy was made before the file, so nothing in it can tell. The other shard's gateway must hear from the file's shard after it has written, or the file must wait for every gateway.
Either is a round trip, which needs a new message: the gateway asks each leader for its last files before it confirms a chunk. Waiting out the reports instead would add a second to every chunk, and still be a guess on a slow link.

**A later fix.** A node that restarted while one shard had no leader refused every shard's files, though its neighbours took them. Nodes now pass on what they last heard from a silent leader, in the field that they had.
If every node restarts meanwhile, files wait for that shard. The test is `OwnedBucketTest.aNodeThatStartsWhile…`.

**Tests.** `OwnedBucketTest.whateverWasCalledSaved…`, and `BucketFilesTest.nodesThat…`. `aCopyThatIsMomentsOld…` passes without the new record too, since the marks give its copy away.
