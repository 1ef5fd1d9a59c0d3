# A call that was corrected during an outage reached the backup late

**Found by.** A review by a model.

**How it showed.** A call on a role was sent and corrected while the authority was down. The backup's patience then ran from the correction.

**Cause.** The authority carried the patience over from the first version, which it had never opened.

**Fix.** A statement says for how long the earlier versions had gone unanswered, and can bring the backup's time forward.

**Test.** `WhoIsCalledTest.aCallThatWasSentAndCorrectedUnheardGoesToTheBackupOnTime`.
