# A role's holder was never woken, and a later backup never called

**Found by.** An independent check by a model, on real processes.

**How it showed.** A sender crashed just after the receipt, and on its return woke a ward but not a role's holder. And a call that had
outlasted the patience of a vacant role did not go on to the backup whom a later handover named.

**Cause.** The device stored whom to wake only after it had asked the relay who held the role. `Escalations` and `BackupCalls` both
dropped an overdue call that had nobody to go on to.

**Fix.** The device stores only the role, in the step that saves the message, and the authority chooses whom to wake. An overdue call with
nobody to go on to stays open for a shift, and goes on at the next handover.

**Tests.** `WakingTest`, `UrgentSendTest`, and `OnCallTest.anOverdueCallOnAVacantRoleGoesOnToABackupWhoIsNamedLater`.

**Cost.** `Wake.Call` has a stage in place of a flag, so the authority must be upgraded before devices.
