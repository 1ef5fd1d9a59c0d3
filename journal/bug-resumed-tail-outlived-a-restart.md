# What resumed replicas had committed was served if they all restarted

**Found by** the project's own tests, and kept as a known issue.

**How it showed.** Nodes were resumed from snapshots with their memory, and committed "give dose" while they reached no witness. They were restarted. The witnesses then closed the shard, which served "give dose" at an index that had been used.

**Cause.** How far receipts had gone was known only in memory.

**Fix.** A replica that knows of no leader, and could itself give no receipt, stores that index. A leader takes it back before its next receipt. A shard that is found rolled back cuts its logs there, if every replica can say.

[An earlier argument](a-witness-behind-every-receipt.md) against this was that disks which are copied during an outage would lose a tail that got its receipts later. But those receipts are later than the copy, like all else that the rollback loses, and devices hand them back.

**A second bug** came out when the new test hung. Two replicas knew that they were behind, and would not lead. They left the closing to the third, which had restarted, and which waited for a leader to catch up from. They now give it 5 s.

**A regression,** found by an independent check by a model: the leader and two witnesses died, and the followers noted its last report, which lacked five saved messages. Rolled back without it, they cut those off. Every voter must now have answered (`nothingIsCutWhileTheLastLeaderIsSilent`).

**Cost.** One sync on each replica at the start of an outage of the witnesses, and one at its end.

**Left.** The tail stays if a replica crashes before it has missed the witnesses, which takes up to 2 s, or stays down, or loses its disk, and a majority restart. The disks are then just those of a shard whose tail was saved.

| Not built | Why |
|---|---|
| Sync the index before each receipt | A second sync in a row for every send, and it does nothing if the leader's disk is the one that is lost |
| Store it a few times a second, and always cut there | Every rollback would then also delete the last saved messages that its disks do hold |

**Tests.** `UnwitnessedLeaderTest.norIfTheyAllRestartBeforeTheyHaveHeard` and the two after it; `ResumedMemoryTest`, which has what is left too.
