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

## Someone on the rota who was made an admin

**Found by** an independent check by a model, once.

**How it showed.** Her urgent reply called the role, which she held herself. The caller was not woken, and owed no answer.

**Fix.** Such a message may be a call or a reply, so it calls both the role and any founding admin who is not on the rota (`Duty.alsoCalledBy`).
Taking it for a reply alone was weighed, but after a restore every member is a founder, and a real call could then miss the holder.

**Test.** `CallsTest.theCallerIsCalledBySomeoneOnTheRotaWhomSheMadeAnAdmin`, which failed first.

**Cost.** The caller's acknowledgement does not end the call at the authority, so the backup can be woken needlessly.
