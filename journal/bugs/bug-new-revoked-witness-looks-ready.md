# A witness whose key was revoked said that it was ready

**Found by** an independent check by a model. `cluster status` and `/ready` said nothing of it.

**Cause.** Readiness asked only whether the witness had a copy of the directory.

**Fix.** It is not ready once that copy revokes its key, or the authority turns it away as revoked. `cluster status` shows that for a witness in the cluster's folder. For one elsewhere, watch its `/ready`.

**Test.** `WitnessTroubleTest.oneWhoseKeyIsRevokedSaysThatItIsNotReady`, which was not run before the fix. The same class gives a witness a full disk, which had never been tried: it stops, chat goes on, and it starts again with what it had.

**Cost.** None.
