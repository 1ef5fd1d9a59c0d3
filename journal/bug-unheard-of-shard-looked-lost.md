# A node that had not heard of a new shard said that its wards were lost

**Found by** a model that read the code.

**How it showed.** After `cluster grow`, a device with a ward in the new shard reached a node whose map was older. The ward showed as waiting for a successor, which is what lets an admin continue it by hand.

**Cause.** The gateway answered `NOT_FOUND` for any shard beyond its own count. Devices take that answer to come from a quorum read: for a read it means a rollback, and for a chunk that the file is gone.

**Fix.** The gateway answers `UNAVAILABLE`, so devices ask again. That also serves devices of 0.5.0. A founding in an invented shard still ends by the count in the node's welcome.

**Cost.** A ward whose shard really is missing from the map waits as one with no leader does.

**Test.** `UnheardOfShardTest`, in the simulation. All three seeds failed before.
