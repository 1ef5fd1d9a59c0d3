# A corrected call missed the backup, and an answered one went on after a restore

**Found by.** An independent check by a model, on real processes. The new holder and the slow clock were found by reading.

**How it showed.** A correction that only kept its urgency, from a version that its device had not seen, woke nobody and never went on to the backup.
A correction of a call that had gone on woke only the holder, and each correction started the patience again. A call that was acknowledged in time,
after a restore, went on all the same. Someone who was given the role was not woken for an open call. A backup who had been away ignored
a call from a clock that was over 12 hours slow.

**Cause.** `Escalations` and the sender's wakings each had a reading of their own, which went by a payload's flag, one part and the sender's clock.
The authority took a correction for a new call, and forgot a call once the backup had been woken.

**Fix.** Both ask `ConversationReading`, as readers do, and a watch passes to the version that stands. A call's age counts from its arrival.
The authority keeps a call until it is answered or a shift has passed, moves it to its correction, and wakes whoever comes to be called.

**Tests.** `CallsTest`, `UrgentSendTest.aCorrectionThatKeepsAnUrgencyOfWhichItDidNotKnowWakesItsReaders`, and in `WakingTest`
`aCorrectionOfACallThatHasGoneOnWakesTheBackupWithNoNewPatience` and `aThirdPersonWhoIsGivenARoleIsWokenForACallThatIsOpen`.

**What went wrong.** A first attempt patched the private reading in `Escalations`, and failed its own test.

**Cost.** A new stage in the request to wake. A call whose answer never reached the authority wakes each later holder once, for up to a shift.
A saved correction costs its sender one more reading of its versions.

## A reader who began after the call

**Found by.** An independent check by a model. The restore was found by reading.

**How it showed.** A program that followed from after a call had gone on to the backup was told that its correction called only the holder. So was every reader, if a restore lay between the two.

**Cause.** A reading took in remarks only from its first index on. It also looked up an earlier version's urgency by its index, in the wrong part.

**Fix.** In a role's conversation, a reading goes back to the first version of each corrected call, through earlier parts, and keeps the remarks on its way.
The page, `read`, `pipe`, the library and `Escalations` all use that reading. All else that is said of a message comes after it, or from versions that were already sought.

**Tests.** In `CallsTest`, `aReaderWhoBeginsAtACorrectionKnowsWhetherItCallsTheBackup` and `aCorrectionAfterARestoreCallsTheBackupToWhomItsCallHadGoneOn`. Both failed first.

**Cost.** One reading of the entries between a call and its correction. A device that lacks them fetches up to 10,000.
