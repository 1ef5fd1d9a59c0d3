# A lost addition was not repeated for a returner, or after two restores

**Found by.** An independent check by a model, on real processes.

**How it showed.** After the backup Ben left the hospital, returned and was added again. The successor dropped him as a leaver, and he missed an urgent order though the addition was handed back. Nor was any addition repeated if its device had been off through two restores.

**Cause.** Dropping a leaver counted as a new decision about him. And only the part just before the newest was searched for lost seats.

**Fix.** A departure that the old part had settled decides nothing. Every earlier part is searched, back to the newest that decided anything about that person (`Repeats.owed`). A [later change that undid the seat](bug-new-repeat-outlives-a-later-change.md) is looked for as far back, or this fix would have opened that hole again.

**Tests.** `RepeatedAdditionsTest.aReturnerIsPutBackThoughTheSuccessorHasDroppedHer` and `itIsRepeatedAfterASecondRestore`, both seen to fail.

**Cost.** Sealing in a restored ward makes a few more passes over the earlier parts' changes of members. That was not measured.
