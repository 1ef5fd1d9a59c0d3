# Two finals that differed were unmarked unless they certainly were of one thing

**Found by** an independent check by a model, on real processes. Potassium 4.1 and 6.4 both stood if only one had a group, their names differed or there was no order number.

**Cause.** An uncertain contradiction counted only for a copy of a certain one, so no doubt was the default.

**Fix.** Doubt is the default. It is lifted only for results that were listed side by side, a line that repeats its own counterpart, and a series of numbers with different times.

**Cost.** A series of words, such as "negative" and then "trace", is in doubt if it comes one sample at a time under one number.

**Test.** `DoubtByDefaultTest`, which failed first. One seeded test changes a finding and wants it marked, and another only adds to an order and wants no mark.
`ForgottenPostsTest.aBedIsNeverReadBackAsAPatientsNumber` happened to post two such finals, and now uses two analytes.
