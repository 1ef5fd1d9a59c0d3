# Someone who was added again was told of a gap that the relay could fill

**Found by** an independent check by a model, in the record of a loaded run on real processes. Its checker was then changed to accept such a gap, and a second model's review took that out again.

**How it showed.** A former member was added to a successor six seconds before a second restore. His listener got `onGap` for the old part's last three entries, then the successor's messages, and those entries only after the resume.

**Cause.** A device shows the old part's shard its seat, and then reads that part. If a restore in between loses the showing, the read brings nothing, and the device took that for all there is.
The simulator shows this. That it is what happened in the run is inferred from the times.

**Fix.** If the part is still shorter than its successor says, the device shows its seat once more, and reads again.

**Test.** `OutagesAfterRestoreTest.oneWhoseAdmissionToTheOldPartASecondRestoreLost…`, seen to fail first.

**Cost.** One more showing and one more read, if the relay really lacks entries.
