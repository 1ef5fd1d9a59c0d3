# The relay's word refused the sends that waited behind one that was over budget

**Found by.** A model that compared the manual's promises with each other.

**Cause.** Only the send that had left waited for a void. The rest were refused at once, so a rollback of the disk before that void landed could have sent them after all.

**Fix.** All of them wait for the void.

**Test.** `OverBudgetTest`.

**Cost.** Those refusals come one round trip later.
