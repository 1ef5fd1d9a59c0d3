# A kept notice was posted twice after a lock

**Found by** an independent check by a model, which tried [our fix](bug-notice-draft-is-lost.md) that keeps a notice's draft.

**How it showed.** At a shared PC a notice was "not confirmed yet", and landed after the PC was locked. The next sign-in had its draft, and *Post* saved it again.

**Cause.** Each sign-in is another device, and a device knew only of its own sends.

**Fix.** A notice carries its id, so a channel that already shows it, with the same words and author, is left out.

That missed one which was still on its way. So the check is now also a condition of the send, made against the verified head each time that it is signed.
The locked sign-in's entry names its position and cannot be signed again, so it lands before that head, where it is seen, or never. A notice therefore no longer takes an offered place in a race.

**Test.** `BoardRoutesTest.anotherSignInThatPostsTheKeptDraftDoublesNothing`, and the test after it.
