# `bench` showed a change of members that never finished as a latency

**Found by** a model that read the checks.

**Fix.** A change that is neither saved nor refused, from a device that stayed online, is now the violation `unfinished_changes`. A refusal has a row of its own in the table, and is listed among the stragglers with its reason.

**Not done.** `bench` still counts a message as lost only if a later one was shown, or the relay lacks it. One that never arrives at the end of a run is a latency of "never".

**Test.** `ViolationsTest.changeThatNeverEndsIsAViolationAndOneThatIsRefusedIsNot`.
