# A restored ward stopped while the witness was down

**Found by.** A model that reviewed what happens after a restore.

**How it showed.** A new device or a sign-in could not send in a ward that had gone on from a restore long before.

**Cause.** Each device asked the witness who had been removed, and waited for the answer.

**Fix.** With no answer, a device goes by those who must have asked before they wrote: its own user, whoever added that user, or two founding members. It still asks when the witness is back.

One colleague's message is not enough. She may be the one whose removal was lost, with a modified device. That case still waits, and has no fix while she alone is online: nothing else that the device can reach tells the two apart.

**Test.** The last four tests of `SendingAfterRestoreTest`. The one with a single writer, `norDoesOneInWhichOnlyOneColleagueHasWritten`, is expected to fail.
The guard `aNewDeviceDoesNotGoByOneColleagueWhoMayHaveBeenRemoved` switches the other members off, so that a device which asked them could pass both. A second reader saw it fail when one writer was made to suffice.

**Cost.** While the witness is down, two people whose removals were both lost, and who both have modified devices, could have a new device write for them.
