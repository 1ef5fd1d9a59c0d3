# After the upgrade, an older correction struck out a newer one

**Found by** an independent check by a model, on real processes. Release 0.5.0 had posted the correction of 11:00, and that of 10:00 came late.

**Cause.** That release kept no report's time, so what it posted counted as the earliest.

**Fix.** The time of its message is known. A report of the same status that is dated before it puts both in doubt.

**Cost.** A laboratory whose clock is behind gets a doubt for that long. One whose clock is ahead [could still](bug-hl7-clock-ahead-strikes-a-newer.md) strike out the newer.

**Test.** `OldPostingsTest.anOldResultGivesWayOnlyToAHigherStatusThatIsDatedAfterItWasPosted`, which failed first.
