# The lab bot missed a result when its file was rotated, and repeated another

**Found by.** An independent check by a model, on real processes.

**How it showed.** A critical result that was appended just before a rename was never posted. A sodium was posted again after the potassium above it changed.

**Cause.** The bot opened its file by name each time. It posted every line after a changed one, in case that line was an amendment.

**Fix.** It holds the file open and finishes it after a move. It also reads files with a rotated name that were written since its first start, oldest first, and takes from them only lines that it never told. So reading one again cannot bring an amended result back. An unchanged line is left out if nothing since it measures the same thing.

**Test.** `ExampleBotsTest.aFileThatWasMovedAwayIsReadToItsEnd`, `filesThatWereRotatedWhileTheBotWasDownArePostedInOrder` and `anUnchangedLineAfterAChangedOneIsPostedOnce`.

**Not taken.** Leaving out every unchanged line: a change to an amended result would then be the ward's last word. Finding the old file by its inode after a restart: inodes are used again, perhaps by another ward's file.

**Cost.** A line that repeats one of an earlier file exactly, and is both written and rotated away while the bot is down, was taken as told. If it had been amended, the ward now hears that the sample is uncertain. Two names for one analyte that share no word count as two analytes.
