# A node forgot a feature level that it had only overheard

**Found by** reading, when [levels](../feature-levels.md) were built.

**How it would show.** The level rose while no node reached the authority, and the nodes heard of it from a device. After they had all restarted, an outdated device was served entries in the new forms.

**Cause.** Only the copy of the directory was stored.

**Fix.** A node stores the authority's signed word before it acts on it (`OverheardLevel`). That costs one sync for each rise.

**Test.** `DirectoryTest.aLevelThatWasOnlyOverheardOutlastsARestart`.
