# A rolled-back replica settled for less without asking the witness

**Found by** an independent check by a model, on real processes. B restarted from an old image and began to catch up from A. A died and was abandoned. B and a lagging C then served, and an acknowledged index was used again.

**Cause.** A replica lowers its floor when the entry is gone from every log, and it asked the witnesses only before its first floor.

**Fix.** Any floor below the present one is checked like the first, against the witnesses and against what any leader reported as committed while the replica ran. `cluster status` also names the node that a replica which is catching up waits for.

**Test.** `RolledBackTest.anOldCopyThatIsCatchingUpAsksTheRecordBeforeItSettlesForLess`, which failed before the fix.

**Not taken:** counting a replica below its floor as a lost disk. An honest restart and one lost disk would then close a shard for good.

**Cost.** Lowering a floor beside a second restarted replica waits for the witnesses.
