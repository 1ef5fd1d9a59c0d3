# Rebuilding a dead node's replicas filled the other disks

**Found by** an independent check by a model, on real processes. With disks 78% full, two of the three live nodes ended, and no shard took a send.

**Cause.** The planner knew neither how large a shard was nor how much room a node had.

**Fix.** Nodes report both. A replica moves only where it fits above the floor, beside those already on their way, and a move is called off if its target reaches the floor.

**Test.** `PlannerTest.noReplicaMovesToANodeThatLacksRoomForIt`.

**Cost.** A shard with nowhere to go stays one replica short until a node is added.
