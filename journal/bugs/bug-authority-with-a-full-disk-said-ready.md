# An authority with a full disk said that it was ready

**Found by** an independent check by a model.

**How it showed.** A revocation failed, while `/ready` succeeded, `cluster status` showed nothing and no alert was pending.

**Cause.** Readiness ignored failed writes, and only nodes reported their free space.

**Fix.** After a failed append it is not ready for as long as the same write fails in a scratch file. Waiting for the next real append would not do, since a load balancer sends none to a server that is not ready.
Every server now reports its free space, and `DiskFilling` covers them all.

**Cost.** None.

**Test.** `HungDiskTest.anAuthorityWhoseDiskIsFullSaysSo`.
