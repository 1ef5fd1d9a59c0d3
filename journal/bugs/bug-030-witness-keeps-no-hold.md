# A restore could lose a legal hold

**Found by.** A model that read the manual's limits. An independent check showed it on real processes.

**How it showed.** The keeper placed a hold after the backup, and was offline after the restore. An admin erased the ward.

**Cause.** The witness kept only changes of members.

**Fix.** It keeps each conversation's newest hold, which the keeper posts before calling it done, and any member gives to a witness that lacks it. A device that is shown one past its head places it again in the successor before anything else. An admin's `continue` takes it from any branch.

**Test.** `HoldsAfterRestoreTest.aHoldThatOnlyTheWitnessHasForbidsErasure` and `membersGiveAHoldToAWitnessThatHasLostItsDisk`.

**Cost.** If a restore loses a hold and its lifting, the hold comes back, and the keeper must lift it again. A hold from before this release does not reach the witness, so back up after upgrading.
