# A new name untied a login from its account

**Found by.** An independent check by a model, on real processes.

**How it showed.** After `sync --renamed`, a second account at the provider took the login.

**Cause.** Every change that cancelled invitations also untied the account, and a new name or a departure cancels them.

**Fix.** Only a change that lists nobody unties, which is `revoke --invitations` alone. Stored directories are read by the same
rule, so logins that were untied by mistake are tied again.

**Test.** `WhoGetsInTest.onlyCancellingInvitationsUntiesALoginFromItsAccount`.

**Cost.** A returner with a new account at the provider needs `revoke --invitations`.
