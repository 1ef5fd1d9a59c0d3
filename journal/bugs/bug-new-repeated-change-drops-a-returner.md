# A repeated addition put a returner out of a chat

**Found by.** An independent check by a model, on real processes.

**How it showed.** A chat's partner had left the hospital and come back. A third person was added after the backup. The admin's device repeated that in the successor, and then dropped the partner as a leaver.

**Cause.** A chat puts departures off, so an admin [settles those of returners](bug-135-returner-dropped-from-a-chat.md) before making it a ward. Only changes that a user had queued did so.

**Fix.** A repeated change does too. So does a [repeated rename](bug-new-restore-undoes-a-rename.md), which had the same mistake from the day it was written.

A later fix, which drops leavers from a chat that was once a ward, brought the bug back when the rename was handed back. A device now carries out no departure that an earlier part has settled.

**Test.** `RulingAfterRestoreTest.aRepeatedChangeThatMakesAWardOfAChatKeepsSomeoneWhoHadReturned`, seen to fail for both.

**Cost.** None.
