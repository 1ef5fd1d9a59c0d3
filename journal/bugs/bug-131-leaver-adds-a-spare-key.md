# A spare key brought a leaver back

**Found by.** An independent check by a model, on real processes.

**How it showed.** A `spare-key` that raced its user's revocation left her enrolled.

**Cause.** The device was checked before the directory's lock was taken, and any new certificate cleared the mark of a leaver.

**Fix.** No device of a leaver is certified, which is checked under the lock. Only a listing ends a departure, so a directory that
holds such a key reads as it should. Every change also checks its asker under the lock.

**Test.** `WhoGetsInTest.aSpareKeyThatWasAskedForBeforeItsUserLeftDoesNotBringThemBack`.

**Cost.** None.
