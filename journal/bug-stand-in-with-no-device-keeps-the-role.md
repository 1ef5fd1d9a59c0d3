# A stand-in who lost his device kept the role

**Found by** an independent check by a model. A later review found that only [its wording](bug-team-call-is-calling-a-revoked-phone.md) had been mended.

**Cause.** A handover by hand overrules the timetable until the next shift (`Timekeeper.overrules`), whether or not its holder can still be called.

**Open.** No fix was attempted. Letting the timetable take over would give the role back to the sick colleague whom he stood in for, and would unseat a stand-in who is only changing phones.
Left to try: hand the role to the stand-in's backup, and keep that from the timetable until the next shift.

**Test.** `WhoIsCalledTest.aStandInWhoLosesHisOnlyDeviceGivesWay`, expected to fail.
