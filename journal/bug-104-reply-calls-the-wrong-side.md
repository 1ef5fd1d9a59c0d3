# An urgent reply stopped calling its recipient

**Found by.** An independent check by a model, on real processes.

**How it showed.** A holder wrote "STOP the digoxin", and came off the rota. The caller then owed nothing, and the new holder was called.

**Cause.** `Annotations.callsRole` took any author who was no longer a member for the caller.

**Fix.** Such an author was on the rota if the rota dropped them, or if the caller is still there.

That took a call for a reply if the caller had made someone on the rota an admin, and then left. A removal now says who were admins,
which the roster shows of anyone who promoted another (`CallsTest.aCallStaysWithTheHolderWhenItsCallerLeavesSomeoneOnTheRotaAsAdmin`).

**Also.** Correcting a call that had gone on to the backup stopped calling the backup. A correction now goes on from where the unanswered version was.

**Tests.** `OnCallTest.anUrgentReplyStillCallsTheSenderOnceItsAuthorIsOffTheRota` and `aCorrectionOfACallThatHasGoneOnStillCallsTheBackup`.

**Cost.** None.
