# A changed final value raised no doubt if another line had it

**Found by** an independent check by a model, on real processes. Amoxicillin S and R for two organisms became R and R. A text swapped "benign" and "malignant".

**Cause.** The new value was looked for anywhere in the earlier report, and without its group.

**Fix.** It is compared with the line that it may replace. Lines that nothing tells apart are compared by their order, and a text that is sent again without a line puts that in doubt. Posts that the listener has forgotten had the same mistake.

**Test.** `DoubtByDefaultTest` and `ForgottenPostsTest.aValueThatAnotherLineOfAForgottenPostHadStillContradictsIt`, which failed first.
