# A change whose answer was lost exited as if refused

**Found by** an independent check by a model. A sync had revoked a leaver for good, and ended with 1.

**Cause.** Only the path that writes invitations knew of lost answers.

**Fix.** Every command to the authority ends with 4 if it loses the connection after asking for a change.

**Test.** `ScopesTest` has the client's part. The exit status was checked on real processes.
