# `authority role` printed gaps without regard to stand-ins

**Found by.** An independent check by a model, as a lead. A test then showed it, and its opposite.

**How it showed.** "GAP: nobody holds" was printed for a time that a stand-in covered. No gap was printed when a stand-in with no backup had lost their device, and nobody held the role.

**Cause.** `Timekeeper.cover` looked only at the shifts' own people, though a handover by hand replaces them until the next shift.

**Fix.** For the present shift it asks the same people as the handovers do, and a stand-in's time lasts until the next shift begins.

**Test.** `TimetableTest.theTimeThatAStandInCovers…` and `aShiftWhoseStandInHasNoDeviceIsAGap`.

**Cost.** None.
