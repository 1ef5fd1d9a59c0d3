# A role with no times keeps a holder or backup who has no device

**Found by** a review by a model, as what [the fix for stand-ins](bug-stand-in-with-no-device-keeps-the-role.md) had left.

**How it shows.** If the holder has no device, the caller is told to phone, and the backup is woken only after the patience. If the backup has none, an unanswered call never goes on to the rest of the rota.

**Cause.** Only a timetable has the authority sign a handover by itself.

**Attempt.** `Timekeeper` applied the stand-ins' rule to roles with no times too, and both tests passed. But it broke a restore of the authority. One device handed back the revocation of an earlier holder's phone, and the authority gave the role to that holder's backup.
This outranked the lost handover that came back four seconds later, so the real holder lost the role. The attempt was undone.

**Not taken.** Giving such a handover the next serial, so that it outranks nothing. One from before the restore could have the same serial, and a device that holds that one could no longer hand the role over.

**Open.** Left to try: leave the record alone, and have the authority and the devices pass over whoever has no device when they work out whom to call.

**Tests.** In `WhoIsCalledTest`, `theBackupOfARoleWithNoTimes…` and `aCallToARoleWithNoTimes…`, expected to fail.
