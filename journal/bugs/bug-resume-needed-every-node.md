# `cluster resume` failed while one of three nodes was dead

**Found by** an independent check by a model. It exited with 1, saying "new shards need 3 nodes that are up", so no restored conversation could go on.

**Cause.** A new shard was always given all its replicas, on nodes that were up.

**Fix.** It may start with one fewer, and the planner adds the last as soon as a node can take it. Two of two is as many disks as two of three, and three of four as three of five, so a receipt means what it did. The status is not "settled" meanwhile. If a closed shard waits for a dead node's word, `resume` now names the node, as `cluster status` does.

**Not done.** The dead node could not be made a voter from the start: a replica that starts waits for every voter's answer (`ReturnRule`).

**Cost.** Until the last replica has arrived, such a shard stops if either of its two nodes does. With five replicas and two of five nodes down, no shard can be added.

**Tests.** `ResumeWithoutANodeIT`, which failed with that message, and `GrowAndRepairTest.aShardThatIsAddedWhileOneOfThreeNodesIsDead…`.
