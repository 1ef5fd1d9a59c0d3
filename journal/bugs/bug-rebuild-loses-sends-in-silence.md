# A rebuild lost ids, or a removal, in silence

**Found by** an independent check by a model. A process that was killed during a rebuild left a store with no ids and no notice. A whole rebuild dropped a pending removal, and `outbox` then said that all was saved.

**Causes.** Nothing showed that a rebuild had begun. Pending changes were left out.

**Fix.** A mark stays until the new store is whole. A pending change is kept as of unknown fate, and counted in the notice. It is not settled from the chain, where an earlier change of the same kind could be taken for it.

**Tests.** `DeviceFolderTest.aRebuildThatIsCutShortIsFinishedAtTheNextOpening`, `RebuildTest`.
