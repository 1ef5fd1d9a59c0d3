# One modified device could spoil the only successor

**Found by.** A model that reviewed what happens after a restore.

**How it showed.** A member founded the successor with herself alone, and every send in the ward waited until it expired.

**Cause.** The relay takes the first founding, and cannot check its seats against a chain in another shard.

**Fix.** An admin's device that has been unable to go on for 45 s asks the witness. If that holds no sound founding, the device founds another, in a form that only an admin can sign. Devices check its seats as they do any, and prefer a sound first one.

Having the relay check the seats was set aside. It does not know whom members doubt, and a wrong refusal would stop an honest ward. A member can still place a hold in a successor.

**Test.** `RulingAfterRestoreTest.aMemberCannotSpoilTheSuccessor`, `anAdminWhomASoundSuccessorLeavesOutFoundsNoOther`, and two vectors.

**Cost.** A sixth form of founding. The ward waits until an admin writes.
