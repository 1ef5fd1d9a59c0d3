# A late answer took a corrected call back from the backup

**Found by.** A property test, in one of 60 seeds.

**How it showed.** A call had gone on to the backup, and was corrected. The holder then acknowledged the old words. The backup was no longer asked to answer, though the authority went on waking her.

**Cause.** An answer to an earlier version made the correction a new call, even if it landed after that.

**Fix.** Only an answer from before the correction does.

**Test.** Seed 26 of `WhoIsCalledTest.thoseWhoAreWokenAreExactlyThoseWhoOweAnAnswer`.
