# A ward that was founded with its first message got no keeper

**Found by** an independent check by a model. `records find` lacked the ward for minutes, and a hold was refused.

**Cause.** A device looked for what the authority's word calls for only if the *last* entry of a delivery changed the members.

**Fix.** It looks if any did.

**Test.** `KeeperDutiesTest`.
