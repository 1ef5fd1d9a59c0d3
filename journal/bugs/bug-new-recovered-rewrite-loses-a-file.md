# A kill and then a power cut could lose a file of entries

**Found by** the simulation, in seed 8001009. A node could not open its store, and the exception ended the whole run of seeds.

**Cause.** A rewrite names its finished copy, syncs that name, and deletes the files that it replaces. A start finished such a rewrite without the sync.
So after a kill just before the sync, a power cut in the next start could keep the deletion and lose the copy's name. The replica was then damaged. The others were not.

**Fix.** The sync is part of the step that both share.

**Test.** `RecordLogTest.aRewriteThatAKillInterruptedIsMadeDurableBeforeAnythingIsDeleted`, which failed first. It checks the order of calls. No real disk has shown the loss.

**Cost.** One more sync of a folder, at a start that finds such a copy.
