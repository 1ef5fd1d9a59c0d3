# A send overtook one that waited two restores back

**Found by** the simulation (seeds 7006545 and 7007446).

**How it showed.** A device was away for two restores, with a message waiting in the first part. On its return it met the third part before the second. A message that was then written there landed first.

**Cause.** A send waits for those in earlier parts, which are found by following each founding back. A part that was not yet fetched ended that trail.

**Fix.** While a part is missing, sends also wait for those in any restored conversation that dates from an earlier restore, since that may come before it.

**Test.** `AddedAfterRestoreTest.noSendOvertakesOneThatWaitsBehindAPartThatIsYetToBeFetched`. Both cases failed first.
The first fix left out a part that itself followed a missing one, so that two could not wait for each other. `noSendOvertakesOnADeviceThatHasOnlyEveryOtherPart` failed for that, and the order of the restore notices now prevents it.

**A bug of the fix.** An independent check by a model, on real processes, stopped the closed shard. A newcomer's urgent send in a healthy shard then waited for hers in an unrelated ward. No part goes on in its own shard, so wards that share the missing part's are now left out. `noSendWaitsForOneInAnotherWardOfTheClosedShard` was seen to fail.

**Cost.** Until the part is fetched, a send can wait for one in an unrelated ward of another closed shard (`norForOneInAnotherClosedShard`, expected to fail). Only the missing part's founding can show that the two are unrelated.
