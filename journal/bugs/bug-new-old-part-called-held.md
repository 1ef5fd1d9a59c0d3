# An old part was called held after the hold was lifted

**Found by.** An independent check by a model, on real processes.

**How it showed.** `records find` listed the part from before a restore as held, though the keeper had lifted the hold in its successor.

**Cause.** A closed part's state never changes, and its summary went by that.

**Fix.** The summary of a part that has gone on says whether a hold binds the newest.

**Test.** `HoldsAfterRestoreTest.theOldPartIsCalledHeldWhileTheWardIs`, seen to fail.

**Cost.** None.
