# A withdrawn critical value came back

**Found by** an independent check by a model. A sodium of 112 was withdrawn in a line with no time. Another sample's report came late, and 112 stood again, in doubt, in an urgent message.

**Cause.** [Taking back a strike-out](bug-hl7-correction-before-its-report.md) treated a withdrawal as any other correction.

**Fix.** That is undone for an order that has a withdrawn, voided or empty line: nothing of it comes back.

**Cost.** In such an order, a result that was struck out in place of another stays so, as it did before. The known issue says so.

**Test.** `DoubtByDefaultTest.aLateReportBringsBackNothingThatWasWithdrawn`, which failed first.
