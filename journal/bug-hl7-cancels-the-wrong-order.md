# A cancellation went to the next order, or to none

**Found by.** An independent check by a model, on real processes.

**How it showed.** An ORC after its OBR headed the next order's critical result "CANCELLED". One with `CA`, or with no OBR, was accepted and not shown.

**Cause.** An ORC went by its position alone.

**Fix.** It goes by its number. A cancellation that has no OBR is a report of its own. A discontinued order says so, and its results stand.

**Cost.** None.

**Test.** `OddReportsTest.aCancellationGoesByItsNumberWhereverItStands`, which failed first.
