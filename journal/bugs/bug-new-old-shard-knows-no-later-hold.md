# An admin with a modified device could erase the old part under a later hold

**Found by.** A model that asked why a middle part's lifting of a hold is taken on its signature alone. The simulator then showed this.

**How it showed.** The keeper held a ward after a restore. An admin founded a second successor, in the form that replaces a false one, and ordered the old part erased there. The old shard obeyed.

**Cause.** That shard knows only its own last state, and what a proof shows it. No proof can show that there is no hold elsewhere. A receipt for the lifting would add nothing, since it would not show that no hold followed.

**Fix.** At level 2 the keeper's device tells every earlier part's shard where the hold stands, before the hold is called done, and again after each restore.
The shard knows the keeper from the directory, so that needs no proof.

Liftings are not stored. A backup could bring back a hold without its lifting, and erased text would then be served until the keeper was online.
In their place the shard obeys an order from the very part that has the hold, whose rules have judged it, or one that carries a later lifting.

**Tests.** `HoldsAfterRestoreTest.anAdminCannotEraseTheOldPartFromASuccessorOfHerOwn` and `aHoldThatCameAndWentSinceTheRestoreBarsNoOrderInALaterPart`.
