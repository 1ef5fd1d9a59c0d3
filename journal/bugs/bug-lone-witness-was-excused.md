# A receipt went out without the only witness

**Found by** the project's own tests, and kept as a known issue. An independent check by a model then showed it on the cluster that `up` starts.

**How it showed.** The witness was down or a second late, and "stop dose" was saved. The nodes' disks were rolled back, and "give dose" was saved at the same index.

**Cause.** Chat was [meant to go on](../a-witness-behind-every-receipt.md) without a lone witness. That witness also did not sync before it answered.

**Fix.** There is no excuse any more, and every position is synced, at every level. `up` starts three witnesses, so that losing one stops nothing.
A lone witness is now a panel of one. Without that, the model reuses an index once two more are added: they give the receipts, and old disks ask only the first.

**Cost.** With one witness, sends and reads wait while it is down, even for its upgrade, and each receipt waits for its sync.

**Left.** A disk that holds the new panel but still the old list asks only the old witness. That was [mended later](bug-old-list-hid-a-rollback.md).

**Tests.** `WitnessRuleTest`, `WitnessedPositionsTest`, and the cases with one witness in `RolledBackWitnessTest`, `ResumedMemoryTest` and `DoubtfulTailTest`.
