# An invitation worked twice

**Found by.** An independent check by a model, on real processes.

**How it showed.** After an interrupted enrolment, a second invitation enrolled the same folder and then another.

**Cause.** `Certifier.useUp` returned a certificate that was already listed without recording the invitation as used. Two more
ways were read from the code: the use of a provider's sign-in was forgotten at a restart, and an invitation worked although its
step had never been applied.

**Fix.** The use is recorded, with the certificate's id. An invitation works only if the directory recorded it, or this process
gave it for a sign-in. Those of 0.1.0, which recorded none, still work.

**Test.** `WhoGetsInTest`: `anInvitationIsUsedUpByADeviceThatAnEarlierOneHadEnrolled`,
`anInvitationThatTheDirectoryNeverRecordedEnrolsNobody` and `aRestartDoesNotFreeASignInThatWasUsed`.

**Cost.** A new field in the directory. An invitation that a restore lost must be made again, and so must a sign-in that a restart
of the authority interrupts.
