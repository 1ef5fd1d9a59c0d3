# Someone who was put back after a restore was told not to act on an honest order

**Found by.** An independent check by a model, on real processes.

**How it showed.** Cleo was removed, Ben wrote "stop dose", and the relay was restored. Ben's phone was revoked, and Cleo was added again. Only she saw his order as disowned.

**Cause.** The witness hides from a former member any head past her removal. In the closed part she stays removed for good, though her new seat lets her read all of it. So she got no dating for those entries.

**Fix.** In a shard that a restore has closed, the witness gives the dating whole (`Datings.of`).

**Test.** `UnwitnessedLastEntriesTest.itStandsForSomeoneWhoWasRemovedBeforeItAndPutBackAfterARestore`, seen to fail first.

**Cost.** A former member can learn how many entries a closed part had at a revocation.
