# A node that had not heard of a new shard said that its wards were lost

**Found by** a model that read the code.

**How it showed.** After `cluster grow`, a device with a ward in the new shard reached a node whose map was older. The ward showed as waiting for a successor, which is what lets an admin continue it by hand.

**Cause.** The gateway answered `NOT_FOUND` for any shard beyond its own count. Devices take that answer to come from a quorum read: for a read it means a rollback, and for a chunk that the file is gone.

**A fix that was undone.** The gateway answered `UNAVAILABLE`, so that devices asked again. An independent check by a model then showed, on real processes, that one send to a mistyped id waited for ever. That device never counted as caught up again, and after a restore it could send nothing. That is worse than a wrong state which needs a node with an old map.

**Left to try.** The gateway could ask the map's leader before it says that a shard does not exist.

**Test.** `UnheardOfShardTest`, in the simulation, which is expected to fail. `MistypedShardTest` guards against the worse bug: all six of its cases fail with that fix put back.
