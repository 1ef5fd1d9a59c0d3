# The wait for lost entries was over before it began

**Found by** a model, from reading, and then shown in the simulator.

**How it showed.** A device had learnt from a witness that "give dose" was missing, a minute before the restore was announced. Its "stop dose" went to the successor at once, and was shown before any member could hand the other back.

**Cause.** The 15 s for missing entries ran from when the device missed them. But devices hand back only after the notice.

**Fix.** `OldChainExaminer` also waits until the notice is 15 s old. The warning that messages are missing comes as early as before.

**Test.** `SendingAfterRestoreTest.oneWaitsForALostEntryFromTheNoticeOn…`, seen to fail first.

**Cost.** Such a ward's first send after a restore comes up to 15 s later, or 30 s on a slow clock. The notice's age is by the device's clock, so one that is over 15 s out does not wait, as before.
