# A lost answer deleted the invitations of a sync

**Found by.** An independent check by a model, on real processes.

**How it showed.** The connection broke after the authority had stored the step. The file was deleted, and a second run said that
all matched.

**Cause.** Any failure was taken for a refusal.

**Fix.** The file stays unless the authority refuses outright, with a mark beside it, and the command exits with 4. The same
command then takes the file up again, and replaces the invitations of a step that never took effect.

**Test.** `AuthorityCommandsTest.aSyncThatWasNotConfirmedKeepsItsInvitationsAndCanBeRunAgain`.

**Cost.** None.
