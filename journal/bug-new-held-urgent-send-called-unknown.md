# An urgent message that had never left was called unknown

**Found by.** The simulation.

**How it showed.** A phone lost its signal in the second for which an urgent message waits for the authority. After a restore it gave the message up as unknown, and did not send it in the successor.

**Cause.** A message was recorded as having left when it was sealed. Since wakings are armed first, sealing and leaving are no longer one step.

**Fix.** When the relay goes away, or its shard closes, a run that has never left is dropped, and its messages are put back as they were.

**Test.** `UrgentSendTest.oneThatWasStillHeldWhenTheSignalWentIsKnownNotToHaveLeft`.

**Cost.** None. A device that crashes within that second still counts the message as having left, which is the safe side.
