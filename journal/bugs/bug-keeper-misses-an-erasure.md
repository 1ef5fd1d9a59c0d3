# The keeper got no notice of an erasure before its checkpoint

**Found by** an independent check by a model. A keeper's device that first ran 2,300 entries after the order said nothing, so nobody placed the hold that would have saved the members' copies.

**Cause.** The notice came only from verifying the order itself, which a joiner skips.

**Fix.** A join gives it too, if the state shows an erasure and the keeper was seated by the checkpoint. That order may be older than the seat, which the state does not say.

**Test.** `KeeperDutiesTest`.
