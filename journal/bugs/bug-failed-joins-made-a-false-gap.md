# A new device reported a gap for an earlier part, and then gave all of it

**Found by.** An independent check by a model, once, on real processes.

**How it showed.** Two new devices that joined just as a rollback was resumed got `onGap` for the whole old part, and its messages six or seven seconds later, after the successor's first.

**Cause.** `PartOrder` stopped waiting for an earlier part after four failures to fetch it. Failed joins at a checkpoint counted, but a join gives way to a read from the start only after six. So the part was given up before it had been read at all.

**Fix.** `Gap.mayYetClose` leaves a join's failures out of that count. The wait still ends, since the join gives up and the reads' failures count.

**Test.** `OneReaderTest.checkpointsThatCannotBeHadMakeNoGapOfAPartThatCanBeRead`, in which the relay denies checkpoints.

**Not shown.** The first case's record fits this cause, but does not say that joins failed, or why. A simulated join at a head that the relay had since lost gave no false gap.

**Cost.** While such joins fail, the successor's news waits some seconds longer.
