# A send landed twice after a restore and a rollback

**Found by.** A model that read the code.

**How it showed.** A send moved to the successor and landed. The device's disk was rolled back, and it moved and landed again.

**Cause.** The device's own entries were matched only against the queue of the part that held them, and the send still waited in the earlier one.

**Fix.** `ForgottenEntries` notes the device's entries in a successor that its outbox there did not account for. A send from an earlier process is checked against them as it moves. It is saved if one carries it, of unknown fate if that cannot be told, and superseded if one overtook it.

**Test.** `RolledBackOutboxTest.aSendThatHadMovedAndLandedIsNotSentAgain`.

**What was weighed, or went wrong.** The first version took every void of the device in the successor for a sign of a rollback. The simulation (seed 126) showed honest voids there while sends still waited in an earlier part.

**Cost.** One more note in the store of a device that has such entries.
