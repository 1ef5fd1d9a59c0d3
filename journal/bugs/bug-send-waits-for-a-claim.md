# A former member's sends waited for a successor that she could never check

**Found by** the simulation (seed 9000398 of release 0.4.0).

**How it showed.** Two sends were neither saved nor refused, even past their expiry.

**Cause.** Their author had been removed from a restored part, seated in its successor, and removed again. Her device held the successor's founding, but could not check it: the old shard serves nothing past a removal, except to a present member of a later part. An outsider's sends waited while any founding was unchecked. A restart had made them another process's, so they could not simply expire.

**A wrong guess.** We first blamed the removal that only the witness showed. It had no part in this.

**Fix.** They wait only if she is a member of that successor, or of one after it (`WardParts.mayBeSeatedAfter`).

**Test.** `AddedAfterRestoreTest.soIsOneWhoWasAddedToTheSuccessorAndRemovedAgain`, seen to fail.
