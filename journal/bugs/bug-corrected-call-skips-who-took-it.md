# The correction of a call skipped the doctor who had taken it

**Found by.** An independent check by a model, on real processes.

**How it showed.** A backup acknowledged "digoxin 5 mg". The correction to 0.5 mg called only the holder, whose answer settled it.

**Cause.** A call on a role went by the rota alone.

**Fix.** Whoever acknowledged an earlier version owes an answer of their own, and is called by name. One who has left is shown as gone without answering. [Calls are now stated whole](bug-newcomer-is-never-called.md).

**Test.** `WhoIsCalledTest.whoeverTookACallOwesAnAnswerToItsCorrectionWhoeverElseAnswers`.
