# A retired spare key counted as a device

**Found by.** An independent check by a model, on real processes.

**How it showed.** `sync` invited nobody after the only phone of someone with a phrase was revoked.

**Cause.** `sync` and `list` counted all that the user is shown, retired keys included.

**Fix.** Both count only what can still sign in.

**Test.** `AuthorityCommandsTest.aRetiredSpareKeyIsNoDevice`.

**Cost.** None.
