# The status called a backup whole after a rehearsal had branched it

**Found by** the backup's property test, when rehearsals were added to its mishaps.

**How it showed.** The real cluster started again after a rehearsal on its bucket. Its status said `whole`, while a restore would have said `branched`. That could last until the next search, up to an hour later.

**Cause,** as read from the code. The search ran before the cluster had sent anything new, so the rehearsal's history looked like a continuation of its own.

**Fix.** While the backup ends in a later term than the replica has seen sent, the verdict is `unchecked`, and the search is repeated.

**Test.** `ContinuousBackupTest.whatTheStatusCallsWholeRestores…`, with seed 3. It showed once, and depends on timing.
