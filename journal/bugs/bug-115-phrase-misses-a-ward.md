# A phrase missed a ward

**Found by** an independent check by a model. Someone was added to a ward from a device that had no key yet. Her phone got the key by asking, and her phrase never did.
Known bug 75 is of the same kind: a restore lost a phrase's wraps, and nobody made them again.

**Cause.** A spare key cannot ask. It relied on others to wrap to it, once, and on one job of the device that made it.

**Fix.** `Safekeeping`: after each new key, each of a user's devices looks whether her spare keys have wraps of its roots, and gives what is missing. The debt is stored with the keyring.
`SafekeepingSweep` does the same in all conversations for a new spare key, after a restore, and once after the upgrade. That replaces the job and its guess of a minute for epochs under way.

**Test.** `LostPhonesTest.aPhraseGetsTheKeyThatItsUsersPhoneHadToAskFor`.

**Cost.** For a user with spare keys, one more read for each epoch, device and spare key.
