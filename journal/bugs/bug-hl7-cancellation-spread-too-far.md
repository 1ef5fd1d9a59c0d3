# Cancelling one test headed others "CANCELLED"

**Found by** an independent check by a model. A culture in progress and a critical calcium were headed so.

**Cause.** The fix for [an ORC with several requests](bug-hl7-cancels-only-the-first-request.md) took any cancelling ORC of that number, even for requests under another. No release had it.

**Fix.** An ORC that heads requests covers only those up to the next ORC.

**Test.** `OddReportsTest.anOrcThatHeadsRequestsCancelsNoOthers`, which failed first.
