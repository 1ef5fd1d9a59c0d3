# `sync --renamed` gave a login its first staff number unconfirmed

**Found by** an independent check by a model, on real processes, of [an earlier fix](bug-sync-believes-a-first-number.md).

**How it showed.** A list gave a login with no staff number a new name and a number. `sync --renamed` bound the number without `--same-person`, and later lists took it as proof. `--returning` did the same for a leaver.

**Cause.** A first number was held back only from rows that nothing else would refuse. Renamed logins and leavers are refused by the authority, until their own option is given.

**Fix.** `sync` holds back every known login's first number without `--same-person`, and names the login. The change of name or the return is still made, with its invitation.

**Test.** `ListSlipsTest.norDoesAnotherOptionGiveItThatNumber`, which failed first.
