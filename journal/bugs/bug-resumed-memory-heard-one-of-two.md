# Resumed nodes went by the one of two witnesses that knew nothing

**Found by** the model of the witnesses, and kept as a known issue.

**How it showed.** Nodes were resumed from snapshots with their memory. They reached only the witness that had missed the later receipts, and reused an index.

**Cause.** After losing every link, a node gave the other witness one second.

**Fix.** It now hears so many that one of them stands behind every receipt: both of two, or two of three. A replica that restarts beside others in that state waits too.

**A wrong first guess** was to wait once no link is left. A resumed node's link to a witness that it cannot reach looks open for seconds. So a new link inherits from an older one only when that one answers a ping afterwards (`Continuity`).

**A regression,** found by an independent check by a model: a closed shard has no panel, so after a break it waited for all three, and restored wards could not be read. It reuses no index, and is now exempt (`ReachTest`).
The marker for that at first passed for an applied entry, so a replica that had missed a restore hung (`ClosedShardTest`).

**Cost.** With two witnesses, of which one is dead, a restart of the other or a break in the network stops messages until both are back.

**With three,** the third at first still got only a second. The model reuses an index then, if one of the other two has lost its disk. A node that has lost every link now goes by the rule of a restart, and hears its whole panel.
So while a witness is dead, a node that loses the other two at once cannot lead until the dead one is back or replaced. Losing one server or one zone leaves every other node a link, and stops nothing.
An independent check by a model showed that a silence of 13 s is such a loss, which was [mended later](bug-silence-made-nodes-wait-for-a-dead-witness.md).

**Tests.** `WitnessRuleTest`, `ContinuityTest`, `ResumedMemoryTest.norIfTheyReachOnlyTheWitnessThatKnowsNothingOfIt`.
