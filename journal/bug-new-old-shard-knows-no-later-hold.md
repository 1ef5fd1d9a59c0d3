# An admin with a modified device can erase the old part under a later hold

**Found by.** A model that asked why a middle part's lifting of a hold is taken on its signature alone. The simulator then showed this.

**How it showed.** The keeper held a ward after a restore. An admin founded a second successor, in the form that replaces a false one, and ordered the old part erased there. The old shard obeyed.

**Cause.** That shard knows only its own last state, and what a proof shows it. No proof can show that there is no hold elsewhere. A receipt for the lifting would add nothing, since it would not show that no hold followed.

**Not fixed.** Each hold and each lifting would have to be stored in every earlier part's shard before it is called done. That is a new request, a new table, and a hold that waits for closed shards.

**Test.** `HoldsAfterRestoreTest.anAdminCannotEraseTheOldPartFromASuccessorOfHerOwn`, which is expected to fail.
