# A second removal made a non-member owe an answer

**Found by.** An independent check by a model, on real processes.

**How it showed.** Two admins removed one person, with an urgent message between the entries. She was listed as having left without answering.

**Cause.** `Tenure` took every removal for the end of a membership.

**Fix.** A `MembershipChange` says, from the roster, whom an earlier change had removed already.

**Test.** `SetbacksTest.aSecondRemovalOfOnePersonEndsNoMembership`.

**Cost.** None.
