# A send overtook one that waited two restores back

**Found by** the simulation (seeds 7006545 and 7007446).

**How it showed.** A device was away for two restores, with a message waiting in the first part. On its return it met the third part before the second. A message that was then written there landed first.

**Cause.** A send waits for those in earlier parts, which are found by following each founding back. A part that was not yet fetched ended that trail.

**Fix.** While a part is missing, sends also wait for those in any other restored conversation, since that may come before it.

**Test.** `AddedAfterRestoreTest.noSendOvertakesOneThatWaitsBehindAPartThatIsYetToBeFetched`. Both cases failed first.

**Cost.** Until the part is fetched, a send can wait for one in an unrelated ward. If the waiting send's own part also follows one that is missing, the order can still be lost.
