# Revoking a node's key spoiled quiet wards

**Found by.** An independent check by a model, on real processes.

**How it showed.** After a key was replaced and revoked, a new phone could not send in a long, quiet ward, and fresh exports audited as INVALID.

**Cause.** A device kept the first receipt that it had for its head, and signs no head under a revoked one.

**Fix.** It takes a new receipt for the same head when its own is revoked. It asks for one when the witness mentions the conversation, and tells the witness afterwards. Every catching up brings one too.

**Test.** `RevokedNodeKeysTest.aNewDeviceWritesInALongWardThatHasBeenQuietSince` and `aQuietWardGetsAReceiptFromAKeyInGoodStanding`.

**Cost.** One read for each such conversation that somebody uses.

**What is left.** A ward stays unconfirmed until a colleague opens it too, and two devices compare as incomparable until both have caught up. A sweep after each revocation would close that.
