# A send waited for ever for an addition that a restore had lost

**Found by** the simulation (seed 7008831).

**How it showed.** Someone was removed and added again, and a restore lost the addition for good. Her waiting messages stayed pending, even past their expiry.

**Cause.** A former member's sends are refused once her device has all that it has heard of. The witness went on showing the lost entry, and no void can land in a closed part.

**Fix.** In a restored part they wait the usual 15 s for it. Then those that may have left are unknown, and the rest are refused.

The first form told a revoked device that its user was no member (seed 7011157). It now gives the true reason.

**Test.** `AddedAfterRestoreTest.theSendsOfOneWhoseReturnWasLostEnd`, which failed first.

**Cost.** If the addition comes back later, she has to write them again.
