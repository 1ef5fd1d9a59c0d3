# An urgent message that had never left was called unknown

**Found by.** The simulation.

**How it showed.** A phone lost its signal in the second for which an urgent message waits for the authority. After a restore it gave the message up as unknown, and did not send it in the successor.

**Cause.** A message was recorded as having left when it was sealed. Since wakings are armed first, sealing and leaving are no longer one step.

**Fix.** When the relay goes away, or its shard closes, a run that has never left is dropped, and its messages are put back as they were.

**Test.** `UrgentSendTest.oneThatWasStillHeldWhenTheSignalWentIsKnownNotToHaveLeft`.

**A second round.** The simulation (seeds 7000205 and 7002841) showed the same for a device that crashed, or was only closed, within that second. A send is now recorded as having left
in the step in which its run first leaves, so there is nothing to put back. `FoundAfterRestoresTest.anUrgentMessageThatWasStillHeldAtACrashMovesToTheSuccessor` failed first.

**Cost.** Refusing an urgent message always tells the authority, even if no waking was armed.
