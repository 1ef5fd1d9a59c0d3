# A call from before a restore went by the old members

**Found by.** An independent check by a model, on real processes.

**How it showed.** Someone who was added afterwards owed nothing, and someone who was removed was still awaited.

**Cause.** `Annotator` dropped the changes of members in later parts.

**Fix.** `Memberships` carries each member's stay on through the later parts, and orders answers across them.

**Test.** `WhoIsCalledTest.aCallFromBeforeARestoreGoesByTheMembersOfToday`.
