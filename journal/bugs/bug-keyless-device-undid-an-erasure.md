# A device with no key made erased files open again

**Found by** an independent check by a model, on real processes. [A fix](bug-erasure-took-a-corrections-file.md#an-order-from-the-successor) had made it, and no release had it.

**How it showed.** After a restore, an admin erased two files. A new device that had no key yet then handed back one line of text. Both files opened again, and were still in the bucket eleven days later.

**Cause.** Such a device cannot tell whether an entry is a correction that keeps a file, so it cites every file. The fix widened that to files that were already erased.

**Fix.** That part is undone. The relay cannot tell the two cases apart, and an erasure that has taken effect is not reversed on a guess.

**Cost.** A correction that only such a device brings, after the order, lacks its file again (`itKeepsItThoughADeviceWithNoKeyBringsItAfterThatOrder`, expected to fail).

**Left.** If the keyless device comes before the order, the files outlast it (`soItIsIfThatTextCameBackBeforeTheOrder`, expected to fail). Both need a way for a device with the key to say later what an entry cites, which is a new request.

**Test.** `BucketFilesTest.anErasedFileStaysErasedThoughADeviceWithNoKeyThenHandsBackText`, seen to fail first.
