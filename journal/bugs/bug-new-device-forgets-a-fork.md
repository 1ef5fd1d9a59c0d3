# A new device did not flag a fork that had removed its user

**Found by** the simulation: seed 13000262, among 3,000 fresh ones on `f04a1c79`.

**How it showed.** One branch of a fork had removed a user, and the other had not. Her old devices flagged it. She then enrolled a new one, which read the second branch and raised no alarm in the 44 s that the run went on.

**Cause.** The witness's first bulletin came 0.4 s before the chain, and held the evidence. With no chain there was nothing to freeze. A notice that says "removed" about an unknown conversation was then put aside until the next connection, and the witness repeats no notice that has not changed.

**Fix.** When a chain first arrives, `Reconciler` takes up again a notice that had evidence or unresolved heads.

Leaving such notices open would have been simpler. But a user who has left hundreds of forked wards would then have each looked at in every round.

**Test.** `ReconcilerTest.evidenceForSomeoneWhomOneBranchRemovedIsExaminedWhenTheOtherArrives` fails without it, and the seed now passes.
A version of `AnyForkTest` with new devices that hear the witness first passed without the fix in 40 seeds, for a reason that was not traced, and was not kept.

**Cost.** None.
