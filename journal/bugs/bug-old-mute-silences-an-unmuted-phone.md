# A restore brought back a mute that the phone did not show

**Found by.** An independent check by a model, on real processes.

**How it showed.** The authority was restored from an older folder. The phone listed nothing as muted, and was not woken.

**Cause.** Nodes took whatever the authority had, and devices kept their newer record to themselves.

**Fix.** The newer signed record stands everywhere. A node sees from a sum of serials that the authority lacks some, and hands its own back. A device does so when it is pushed an older one, before it changes a mute, and at each visit.

**Test.** `QuietPhonesTest.noRestoreOfTheAuthorityBringsBackAMuteOrAnAbsence`, which is seeded.

**Left.** If every server is lost, mutes and absences are gone until their users' devices connect (`QuietPhonesTest`). The backup would need a new kind of object for the signed records, which was not built.
It would also bring back a mute that had been ended in its last seconds, and so silence a phone, where today's loss only sounds one.
