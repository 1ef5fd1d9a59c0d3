# A kept notice was posted twice after a lock

**Found by** an independent check by a model, which tried [our fix](bug-notice-draft-is-lost.md) that keeps a notice's draft.

**How it showed.** At a shared PC a notice was "not confirmed yet", and landed after the PC was locked. The next sign-in had its draft, and *Post* saved it again.

**Cause.** Each sign-in is another device, and a device knew only of its own sends.

**Fix.** A notice carries its id, so a channel that already shows it, with the same words and author, is left out. One that is still on its way from the locked sign-in can yet be doubled.

**Test.** `BoardRoutesTest.anotherSignInThatPostsTheKeptDraftDoublesNothing`.
