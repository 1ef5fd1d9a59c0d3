# A repeated addition seated a leaver for good

**Found by.** An independent check by a model, on real processes.

**How it showed.** After the backup Ada added Ben, who then left the hospital. Her device repeated the addition after the restore, and nobody ever dropped him. When he was taken on again he read the ward.

**Cause.** An addition carries the newcomer's departures, which settles them, as a returner's should. The repeat carried one that had come after the addition.

**Fix.** Nobody is added again who has a departure that the old part had not settled (`Losses.hasDepartedSince`).

**Test.** `RepeatedAdditionsTest.someoneWhoHasSinceLeftTheHospitalIsNotSeated`, seen to fail.

**Left.** A seat that an earlier release repeated in this way stays.

**Cost.** None.
