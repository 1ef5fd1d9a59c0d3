# Late word of a call put its backup off

**Found by.** An independent check by a model, on real processes.

**How it showed.** A call on a role was saved during an outage of the authority. With 60 s of patience, the backup was woken after 105 s.

**Cause.** The stored request opened the call with a whole patience, and the age in the statement beside it counted only for a call that was not open.

**Fix.** A call is opened with the age that its request states.

**Not taken.** Heeding the age in every later statement. A jump of the sender's clock would then wake the backup early.

**Left.** If the call was also corrected during the outage, the authority counts from the correction.

**Test.** `WhoIsCalledTest.aCallOfWhichTheAuthorityHearsLateGoesToTheBackupOnTime`.
