# A server whose disk hung looked healthy

**Found by** an independent check by a model, which made one server's syncs wait for ever.

**How it showed.** With such a node, another that restarted was never confirmed, so the shard stopped. The node could not be drained either.
Such a witness kept its conversations, which stayed unconfirmed, and a newcomer could not send. `cluster status` said "Healthy".

**Cause.** Probes were answered by threads that touch no disk, so nobody took over. And a round of calls waited for every linked node, with no deadline.

**Fix.** A frozen server was already handled, so this one now looks frozen. `DiskWatch` times the log's syncs, a witness's commits and a small sync of its own. While one is 5 s overdue the server keeps no link, takes no command and is not ready.
It rejoins by itself. Exiting would not do, since a process that waits for a disk may not end. Every call between nodes has a deadline too.

**Cost.** One small sync a second on each server. Disks that all take over 5 s for a sync now stop a cluster that would have crawled.

**Tests.** `HungDiskTest`, `DiskWatchTest`, `NodeLinkTest.aCallThatIsNeverAnsweredFailsThoughTheLinkStaysUp`.
