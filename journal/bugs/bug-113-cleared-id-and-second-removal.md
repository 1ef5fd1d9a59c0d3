# A cleared id posted, and a second removal made a non-member owe an answer

**Found by.** An independent check by a model, on real processes.

**How it showed.** An id that "stays refused" was saved after `outbox --clear`. Two admins removed one person, with an urgent message between the entries. She was listed as having left without answering.

**Cause.** Dismissing a send forgot its id. `Tenure` took every removal for the end of a membership.

**Fix.** A dismissed send keeps its id and outcome, without its text, for as long as a saved one. A `MembershipChange` says, from the roster, whom an earlier change had removed already.

**Test.** `OutboxIT.aRefusedIdStaysRefusedOnceItIsCleared`, and `SetbacksTest.aSecondRemovalOfOnePersonEndsNoMembership`.

**Cost.** None.
