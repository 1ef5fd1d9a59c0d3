# A successor that an admin founded had no legal hold

**Found by.** Two independent checks by models, on real processes.

**How it showed.** A held ward was forked and continued. `erase` was then saved in the successor.

**Cause.** Only a restore's successor had its hold placed again, and in any other only the keeper may place one.

**Fix.** The founding itself says that it is held, so there is no moment without the hold. Where the founder did not know of it, or was an earlier release, the keeper's device places it again, and a device that knows of it refuses to order an erasure or to erase its copies meanwhile.

**Test.** `ContinuedByHandTest.aHoldFollowsThoughTheKeeperIsAway` and `aHoldBindsASuccessorThatWasFoundedWithoutIt`.

**Cost.** New forms of founding, which a device of 0.3.0 takes for a broken link. Letting any admin place a hold was rejected, as it would change who may in every conversation.
