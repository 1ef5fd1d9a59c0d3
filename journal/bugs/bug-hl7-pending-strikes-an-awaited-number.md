# "Pending" struck out a number that had the status I

**Found by** an independent check by a model. K 6.9 came with OBX-11 `I`, and then "Pending" with `P`.

**Cause.** [The rule for pending words](bug-hl7-final-pending-strikes-a-value.md) gave its answer for an awaited line before the older rule for words after a number was asked.

**Fix.** That older rule decides for an awaited line again.

**Test.** `DoubtByDefaultTest.aPendingWordLeavesANumberThatCameAsAwaited`, which failed first.
