# A role with no times kept a holder or backup who had no device

**Found by** a review by a model, as what [the fix for stand-ins](bug-stand-in-with-no-device-keeps-the-role.md) had left.

**How it showed.** If the holder had no device, the caller was told to phone, and the backup was woken only after the patience. If the backup had none, an unanswered call never went on to the rest of the rota.

**Cause.** Only a timetable had the authority take anyone's place away.

**First attempt.** `Timekeeper` applied the stand-ins' rule to roles with no times too, and both tests passed. But it broke a restore of the authority. One device handed back the revocation of an earlier holder's phone, and the authority gave the role to that holder's backup.
This outranked the lost handover that came back four seconds later, so the real holder lost the role. The attempt was undone.

**Fix.** The authority signs no handover. It signs the rota again with a *lapse*, which the format already had for someone who is listed again after coming off it. A lapse names one handover, so it takes nothing from a later one that a restore has lost.
The rota's serial rises by one, as for a leaver, so it outranks no lost order either. A lapse can only add to those who are called.

**Not taken.** A handover with the next serial. One from before the restore could have the same serial, and a device that holds that one could no longer hand the role over.
Giving the place back with a new device. A lapse does not say why it was made, so after a restore that could revive the handover of someone who had come off the rota.

**Cost.** The role is left vacant, so its whole rota is called and not only the backup, until someone takes it. That also happens to a holder who revokes her only phone before she enrols the next.

**Tests.** In `WhoIsCalledTest`, `theBackupOfARoleWithNoTimes…` and the two after it. `TimetableTest.beforeAnyShift…` has a real authority, and `SalvageTest.anEarlierHolderWhoLosesHisPlace…` a restore. All five failed first.
