# Sends waited until they expired after a restore

**Found by.** A model that reviewed what happens after a restore.

**How it showed.** Someone whose addition or removal the restore had taken saw a message stay pending, with no reason given.

**Cause.** Her device could neither found a successor nor enter one, and nothing ended the wait.

**Fix.** A send that never left is refused with `NOT_A_MEMBER`: at once if the witness shows her removal, and after 45 s if the relay has a successor that does not seat her.

A device that alone doubts a seat still waits for an admin. To send would give the key to someone whom a thief may have added, and a successor has no entry in which to record a doubt of the old chain.

**Test.** `SendingAfterRestoreTest.aMemberWhoIsLeftOutOfTheSuccessorIsToldSo` and `aSenderWhoseRemovalTheRestoreTookIsToldSo`.

**Cost.** If an admin adds her after those 45 s, she must send again.
