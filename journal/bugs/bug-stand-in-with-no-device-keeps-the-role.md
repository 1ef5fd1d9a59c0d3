# A stand-in who lost his device kept the role

**Found by** an independent check by a model. A later review found that only [its wording](bug-team-call-is-calling-a-revoked-phone.md) had been mended.

**How it showed.** An urgent message called nobody until the patience had run out. If it was his backup who had no device, it never went on to anyone.

**Cause.** A handover by hand overruled the timetable until the next shift, whether or not those whom it named could still be called.

**Fix.** Until then it takes the shift's place, under the shift's own rule: whoever has no device gives way, and comes back with a new one. `StandIns` holds whom it named, from the directory's records, so nothing new is stored.

**Not taken.** Letting the shift take over, which would give the role back to the sick colleague whom he stood in for.
Marking the timetable's handover as one by hand. If it were dated just after the next shift began, it would overrule that whole shift.

**Cost.** A stand-in who comes off the rota now gives way to his backup, where the role was left vacant. If a restore loses part of the role's record and the timetable signed the newest handover, the shift takes over.

**Left.** A role that has no times [was mended later](bug-role-without-times-keeps-a-holder-with-no-device.md).

**Tests.** In `WhoIsCalledTest`, `aStandInWhoLosesHisOnlyDeviceGivesWay` and the two after it, which failed first. `TimetableTest` has a restart, and a stand-in who is listed again.
