# A shard's own past was called a second history

**Found by** a [full run of the suite](bug-two-tests-that-failed-on-a-busy-machine.md) on a starved machine, once.

**How it showed.** After the backup had been moved to another bucket, node by node, the status said `branched` for 90 s. With each write of a piece delayed by up to 0.9 s, the same steps gave that verdict in 4 runs of 12, and the buckets showed why.

**Cause.** Replicas keep logs of different lengths, and all may start on an empty bucket at once. One sent its snapshot at entry 56. Another was sending from entry 1, and had got to 27. Names cannot show that 27 leads to 56, so an end counts as the snapshot's past only if it was sent before the snapshot. This one was sent after it.
The verdict stood until the next survey, which rests 500 times as long as the last took. If the sender got no further, it stood until the next day's snapshot. Which of those happened in the first run is not known.

**Fix.** The replica that keeps the snapshots handles both ways in which it can meet this.

| It finds | It does |
|---|---|
| An end that its own history's snapshot would follow, but for the dates | Writes that snapshot's list of parts again under the present date, as the next renewal would, and surveys again |
| `branched`, while it has itself sent less than a snapshot that the shard has passed | Says `unchecked`, and surveys again |

**Rejected.** Without the rule of dates, a reader would overlook a cluster that was put back to old disks and went on. A shorter rest would not help where the sender has stopped.

**Wrong guess.** The survey had not missed a piece that was being written. Its listing was right.

**Cost.** One small object. That snapshot expires later by its age, which after a move is seconds, and otherwise up to two days.

**Limits.** Until a node has surveyed, `verify-backup` and `restore` still say `branched`. A restore takes the longest history, which is the right one. The status says so too if the sender's clock is ahead of the surveyor's by more than the piece's age.

**Tests.** `ContinuousBackupTest.theShardsOwnPast…` and `norIsWhatAReplica…` each failed five times of five before. `SurveyTest.aLaterDate…` shows that a rehearsal's end gets no such snapshot. With the delays, the move then passed 30 times of 30.
