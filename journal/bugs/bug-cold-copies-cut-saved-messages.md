# Two cold copies made the surviving node cut saved messages

**Found by** an independent check by a model, on real processes.

**How it showed.** Two nodes were put back from copies that were made after a shutdown. The third had run on and held 20 saved orders, but cut the last four or five from its log.

**Cause.** A replica that misses the witnesses notes how far receipts went, as it does at a shutdown. The copies kept that note, and it was taken to say that they had given no later receipt.

**Fix.** A restarted replica's note counts only if its log reaches the last entry that is known to have had a receipt (`Readmission`). Otherwise nothing is cut.

**Test.** `UnwitnessedLeaderTest.norDoesASurvivorOnTheWordOfOldCopiesThatNoteAnEarlierOutage`. It was not run without the fix. The check's script passed in its one rerun.

**Cost.** If a replica that lagged restarts too, an entry that had no receipt can stay in the closed shard.

## If the survivor had heard of no receipt since

The cut was still made if the survivor had heard of no receipt after the copies were made. A model saw that by reading, and then on nodes in one process, with the survivor cut off just after an election.

**Fix.** Copies that are made at a shutdown lack the term that follows it. So if only a replica that has run on holds the last term, the notes of those that restarted do not count.

**Test.** `UnwitnessedLeaderTest.norIfItHasHeardOfNoReceiptSinceTheCopiesWereMade`. It failed in four runs of four without the fix, and passed in twelve of twelve with it.

**A wrong first guess,** on paper, was to distrust any restarted replica that lacks the last term. One that is merely stopped first lacks it too, and entries with no receipt would then stay.

**A second mistake.** The first fix looked for that term in each log. A leader that had just been elected when all three crashed was then the only holder, and an entry with no receipt stayed. That failed `norIfTheyAllRestartBeforeTheyHaveHeard` in 3 runs of 56 on two cores.
A replica that has voted in a term is no copy from before it, so the stored term now counts. That test then passed 88 times of 88, and the one for the copies 12 of 12.
