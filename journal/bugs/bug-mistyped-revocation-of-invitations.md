# A mistyped `revoke --invitations` reported success

**Found by** an independent check by a model. The stray invitation still enrolled a device.

**Cause.** The login was not looked up.

**Fix.** The authority refuses a login that nobody has.

**Test.** `AuthorityCommandsTest`.
