# A cancellation went to the next order, or to none

**Found by.** An independent check by a model, on real processes.

**How it showed.** An ORC after its OBR headed the next order's critical result "CANCELLED". One with `CA`, or with no OBR, was accepted and not shown.

**Cause.** An ORC went by its position alone.

**Fix.** It goes by its number. A cancellation that has no OBR is a report of its own. A discontinued order says so, and its results stand.

**Cost.** None.

**Test.** `OddReportsTest.aCancellationGoesByItsNumberWhereverItStands`, which failed first.

**The fix made a bug,** which another check by a model found. If only ORCs had numbers, a lone cancellation took over the order before it, since it was compared only with the OBR. An order that has an ORC now takes a numbered second one only if they share a number. A cancellation also covers an OBR right after it that has another number but no status or results. Two more tests in `OddReportsTest` failed first.
