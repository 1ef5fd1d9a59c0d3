# A sync bound a namesake's staff number to a colleague's login

**Found by** a review by a model, as what [an earlier fix](bug-idle-option-skips-the-namesake-check.md) had left.

**How it showed.** John Smith had a login with no staff number, and a device or an invitation. A list gave that login to another John Smith. `sync` bound the newcomer's number, and `invite --csv` then invited him to his colleague's chats.

**Cause.** A first number was held back only from a row that was due an invitation.

**Fix.** No row that may be a namesake's binds a number without `--same-person`. `sync` names those logins, and makes its other changes.

**Not taken.** Refusing the whole list. A nightly job would stop revoking leavers whenever someone had been invited by name alone, and would soon be given the option for good.

**Cost.** Such logins stay without a number until the operator confirms them. Meanwhile no list invites them, and a change of their number or login is not noticed.

**Tests.** `ListSlipsTest.aListGivesAKnownLoginItsFirstNumber…`, which failed first. `AuthorityCommandsTest.aLoginNeverPasses…` now confirms its first number.
