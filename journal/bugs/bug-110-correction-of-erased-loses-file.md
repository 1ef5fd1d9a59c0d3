# Correcting an erased message saved one whose file was gone

**Found by** an independent check by a model.

**How it showed.** An admin had a message with a file erased. Its author, whose device still showed it, corrected the words. The correction was saved, and nobody could fetch its file.

**Cause.** The correction kept the file, and the relay recorded only discarded drafts as gone, not erased chunks.

**Fix.** The device refuses such a correction, and asks for the file again. The relay records erased chunks too, and so rejects a run from a device that has not yet seen the order.

**Tests.** `VersionsTest.aCorrectionThatWouldKeepAnErasedFileIsRefused`, and `ErasureTest.theRelaySavesNoMessageThatCitesAFileWhichItHasErased`.

**The rest.** A correction that was on its way could land between the order and its being carried out, which each replica does in its own time.
The leader now judges a run's files by the orders on the chain as it appends the run (`DraftsTest.aMessageIsRejectedIfAnOrderThatIsYetToBeCarriedOutTakesItsFile`).
That costs a message with a file one more read, in a conversation where something has been erased.

**Cost.** The relay keeps a digest for each erased chunk.
