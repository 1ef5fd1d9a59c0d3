# A backlog on a modest link never landed

**Found by** an independent check by a model. At 512 kbit/s it lost every race to a colleague who posted each 3 s. At 56 kbit/s the node cut it off, even in a quiet ward.

**Cause.** A run of up to 1 MiB was repeated unchanged.

**Fix.** A run that does not get through is [halved](../../docs/contention.md#backlogs). One that is merely slow to land is not, or a busy shard would shrink every feed's runs and so add to its own work.

**Cost.** A feed of large messages takes four runs to reach full size.

**Test.** `BacklogTest.whateverWouldLandAloneLandsFromABacklog`, in `device`.
