# After a restore, `add` and `remove` went by the old members

**Found by.** An independent check by a model, on real processes.

**How it showed.** By a ward's old id, someone who had been added since the restore could not be removed. A former admin who was added again as a plain member became an admin.

**Cause.** The commands took the members from the part that was named, although the change lands in the newest.

**Fix.** They take them from the newest part, as `pipe` and the library did.

**Test.** `RestoreIT.anOldIdChangesThePresentMembers`.

**Cost.** None.
