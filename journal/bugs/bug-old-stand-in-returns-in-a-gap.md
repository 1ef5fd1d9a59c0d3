# A stand-in whose shift was over was given the role again

**Found by** an independent check by a model, on real processes. [The fix for stand-ins](bug-stand-in-with-no-device-keeps-the-role.md) had caused it.

**How it showed.** Sam took Ada's shift. Ben's came and went. In the gap after it, the file was loaded again without Ben's row, and calls went to Sam alone.

**Cause.** A handover by hand stands until the table's next shift, and the new table had none since Sam's.

**Fix.** A file under which a lapsed handover would stand again dates from its loading, so that no earlier handover overrules it.

**Test.** `TimetableTest.aFileThatLacksTheShiftsSinceAStandIns…`, which failed first.
