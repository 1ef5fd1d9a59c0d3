# Three attempts at restores' known issues, and why they were undone

Each was built as a prototype of a few lines, run in the simulator, and taken out again. The issues stay open, with their tests.

## Putting off an order to erase

For an erasure that a lost hold or demotion forbade, and for one after a second restore while the keeper is offline. `Leadership.obey` refused every order from a successor until the restore's notice was 14 days old.

| Tests | Result |
|---|---|
| `ReadingAfterRestoreTest.aDemotionThatTheWitnessesLack…` and `aDemotionThatComesBack…`, `HoldsAfterRestoreTest.norWhileTheKeeperIsOffline…` | These three known issues passed |
| Eight cases in those classes and `ErasureAfterRestoreTest` | They failed: a device was served bodies whose rightful erasure had been saved. A ninth expects today's alarm |

The shard cannot tell a rightful order from the other, so it trades one broken promise for another, in every restored ward. Holding back the bodies meanwhile, without deleting them, needs [a grace in the log](what-needs-a-new-format.md#an-erasure-that-a-lost-hold-or-demotion-forbade).
The prototype did not bring the order again, and was not run past the 14 days.

## Listing a displaced successor

`ConversationHistory.parts` gave each displaced successor after the one that had displaced it. The doctor wrote "give dose" in the first successor, the sister "stop dose" in the second, and once the first was back the doctor wrote "resume dose".

| Reader | Was shown |
|---|---|
| A member, before the third message | give, stop: what the known issue's test asks for |
| That member, afterwards | give, stop, resume |
| Someone who was added then | give, resume |

So members and newcomers read different histories, and nothing tells the newcomer that an order to stop is left out. Passing the test would have hidden that. A fix needs [an entry that adopts the part](what-needs-a-new-format.md#a-successor-that-a-second-restore-displaced).

## Refusing entries under a revoked node key

`Leadership.examine` refused such a receipt in a closed shard too. `StolenNodeKeyTest` passed, and so did all of `RevokedNodeKeysTest`, because its devices had renewed their receipts before the loss.
A new case, `soTheyAreIfItIsRevokedOnlyAfterTheLoss…`, has a device that could not. With the prototype its saved "stop dose" did not come back. That is the usual order of events after hosts are lost, so the attempt was undone and the case kept.

## Not attempted

A former admin who removes the successor's admins. No rule was found that the new shard could check with what it holds.
