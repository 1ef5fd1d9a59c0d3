# With five replicas, three cold copies made two survivors cut a saved message

**Found by** an independent check by a model, from reading, and then shown on nodes in one process.

**How it showed.** Two replicas were cut off just after an election. The other three gave a receipt, and went back to copies from before that term. The shard cut the message off, though all five held it.

**Cause.** [The fix for three replicas](bug-cold-copies-cut-saved-messages.md) distrusted the copies' notes only if exactly one replica held the last term.

**Fix.** It does so if fewer than a majority hold it, and one of them has run on (`Readmission`). With three replicas that is the same rule.

**Test.** `FiveReplicasRollbackTest.twoSurvivorsCutNothingOnTheWordOfCopiesThatLackTheLastTerm`, seen to fail first.
At a load of 300 it once timed out in its set-up: a survivor seems to have been elected between two crashes, and waited for a witness that the test had silenced. The leader now crashes last, in the test for three replicas too.

**Later,** by another model's reading. A node that had been invited in a move counted among the holders, though it is no voter, so with one survivor it could turn the rule off. Only voters now count towards the majority. `ReadmissionTest` asks that of the rule alone, and failed first. The case was not run on nodes.
