# Erased bodies were served again after a restore

**Found by.** A model that read the manual's limits.

**Cause.** Only a device that held the order could give it back, and that might be offline for good.

**Fix.** In part. The witness keeps the furthest order. A device that finds entries missing in a restored conversation asks for it, and proves it to the shard, which erases again.

**Test.** `WitnessedChangesTest.anOrderToEraseThatOnlyTheWitnessHasGoesBack`.

**What is left.** A member's device that reads before then, or is the first to come, gets the bodies. Closing that needs every read of a closed part to wait for the witness, which would keep a ward's history from a new phone in the very outage in which it is needed. The witness keeps no successor's order to erase an earlier part.
