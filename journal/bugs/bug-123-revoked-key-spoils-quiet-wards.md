# Revoking a node's key spoiled quiet wards

**Found by.** An independent check by a model, on real processes.

**How it showed.** After a key was replaced and revoked, a new phone could not send in a long, quiet ward, and fresh exports audited as INVALID.

**Cause.** A device kept the first receipt that it had for its head, and signs no head under a revoked one.

**Fix.** It takes a new receipt for the same head when its own is revoked. After a revocation it goes through its conversations and asks for those, a few seconds apart, and at once if the witness mentions one. It then tells the witness.

**Test.** `RevokedNodeKeysTest.aNewDeviceWritesInALongWardThatHasBeenQuietSince`, `aQuietWardGetsAReceiptFromAKeyInGoodStanding` and `aQuietWardIsConfirmedAgainByAColleagueWhoHasSinceGoneOffline`.

**Cost.** Each revocation has a device look at all its stored views, and a node's costs a read for each that it signed.

**A wrong guess.** At first only a conversation in use was renewed. The original script still failed: no colleague had signed the quiet ward's head again, so it stayed unconfirmed.
