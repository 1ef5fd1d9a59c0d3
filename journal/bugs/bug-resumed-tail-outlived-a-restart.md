# What resumed replicas had committed was served if they all restarted

**Found by** the project's own tests, and kept as a known issue.

**How it showed.** Nodes were resumed from snapshots with their memory, and committed "give dose" while they reached no witness. They were restarted. The witnesses then closed the shard, which served "give dose" at an index that had been used.

**Cause.** How far receipts had gone was known only in memory.

**Fix.** A replica that knows of no leader, and could itself give no receipt, stores that index. A leader takes it back before its next receipt. A shard that is found rolled back cuts its logs there, if every replica can say.

[An earlier argument](../a-witness-behind-every-receipt.md) against this was that disks which are copied during an outage would lose a tail that got its receipts later. But those receipts are later than the copy, like all else that the rollback loses, and devices hand them back.

**A second bug** came out when the new test hung. Two replicas knew that they were behind, and would not lead. They left the closing to the third, which had restarted, and which waited for a leader to catch up from. They now give it 5 s.

**A regression,** found by an independent check by a model: the leader and two witnesses died, and the followers noted its last report, which lacked five saved messages. Rolled back without it, they cut those off. Every voter must now have answered (`nothingIsCutWhileTheLastLeaderIsSilent`).

**The same mistake** was in the path of replicas that never restarted, as a model that read that fix suspected. Their leader gave a receipt and died before its next report. Resumed, they cut that message off, whether it stayed silent or restarted (`norDoResumedFollowersCutWhatTheirDeadLeaderHadYetToReport`).
Asking every voter there would have let one dead follower keep a rival tail (`aResumedLeaderCutsWhatHadNoReceiptThoughAFollowerIsDead`). So both paths need every voter's word, but for the replica that itself gave the last receipt. That needs only those who have led since, and the others give it 5 s.
An independent check by a model showed that loss on real processes, and a worse one with no memory resumed: a follower that had been cut off made two rolled-back nodes cut all that was saved meanwhile.

**Cost.** One sync on each replica at the start of an outage of the witnesses, and one at its end.

**Left.** The tail stays if a replica crashes before it has missed the witnesses, which takes up to 2 s, or stays down, or loses its disk, and a majority restart. The disks are then just those of a shard whose tail was saved.

| Not built | Why |
|---|---|
| Sync the index before each receipt | A second sync in a row for every send, and it does nothing if the leader's disk is the one that is lost |
| Store it a few times a second, and always cut there | Every rollback would then also delete the last saved messages that its disks do hold |

**Tests.** `UnwitnessedLeaderTest.norIfTheyAllRestartBeforeTheyHaveHeard` and the two after it; `ResumedMemoryTest`, which has what is left too.

**Why what is left stays.** Take a leader that commits an order, and a crash of all three a millisecond later. In one world the witnesses answered first and the receipt left. In the other the nodes had been resumed, and it did not.
In both, let the witnesses then hold later words from an undone future. Every disk and every word is the same, so any rule either cuts a saved order or serves a rival. Only a step *before* the commit can tell them apart:

| Reasoned, and not built | Why not |
|---|---|
| A leader proposes a batch only once a witness has answered a ping that it sent after forming the batch | One more round trip before every commit, on a path that could not be timed. And a batch that was cleared just before the snapshot is still a rival, if the future lost it at an election |

**The test of it** at first had a saved order stand in for the rival, so a right product would have failed it. That order now has no receipt, and the one before it must be served.
