# One overwritten object could stop files for good

**Found by** two faults from other projects' bug reports. A write of a node's mark timed out, was repeated, and landed later, so the node took its own bucket for an older copy. And a versioned bucket with a cap of 10,000 versions would have refused the mark after 5.6 hours.

**Cause.** One object, overwritten every two seconds, was the only proof of the bucket's age.

| Option | Why not |
|---|---|
| `If-Match` on the write | A shared folder has none, and some S3 servers refuse or ignore it |
| A new name after a write that failed | The SDK, or a balancer, repeats a write without the node knowing |
| A new object for each beat | A versioned bucket gets 43,200 delete markers a day for each node, in a folder that is listed |
| Looking only for this node's last file | The other nodes would take a copy that lacks it |

**Fix.** Each beat is also written to a ring of 256 objects, and either proves it. The mark moves to a new name after 512 beats, or after a failed write. Both are forms that 0.6.0 reads or ignores, so they need no feature level.

Two more objects of the backup would have met the cap, which a test without traffic missed. The note of a shard's last piece now changes its name every 15 minutes, and the bucket's clock is read once an hour, and no longer at each search.

**Cost.** A second small write every two seconds, for each node and bucket. A file's checks read the ring only if the mark is behind.
