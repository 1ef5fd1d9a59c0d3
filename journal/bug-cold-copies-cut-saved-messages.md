# Two cold copies made the surviving node cut saved messages

**Found by** an independent check by a model, on real processes.

**How it showed.** Two nodes were put back from copies that were made after a shutdown. The third had run on and held 20 saved orders, but cut the last four or five from its log.

**Cause.** A replica that misses the witnesses notes how far receipts went, as it does at a shutdown. The copies kept that note, and it was taken to say that they had given no later receipt.

**Fix.** A restarted replica's note counts only if its log reaches the last entry that is known to have had a receipt (`Readmission`). Otherwise nothing is cut.

**Test.** `UnwitnessedLeaderTest.norDoesASurvivorOnTheWordOfOldCopiesThatNoteAnEarlierOutage`. It was not run without the fix. The check's script passed in its one rerun.

**Cost.** If a replica that lagged restarts too, an entry that had no receipt can stay in the closed shard.

**Left,** from reading. The cut is still made if the survivor heard of no receipt after the copies were made, which takes a loss within one report (300 ms) of the first.
