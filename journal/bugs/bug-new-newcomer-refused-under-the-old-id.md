# Someone added after a restore was refused under the ward's old id

**Found by.** An independent check by a model, on real processes.

**How it showed.** Her device had been off since she was added. Its first send or read by the old id was refused as that of no member.

**Cause.** The old shard knows of her only once her device has fetched the successor and shown it her seat. The device took the shard's first answer as final.

**Fix.** In a closed shard, a device calls its user no member only once it has taken in all that the relay lists. `follow` no longer warns her, in the old part, that nothing more will come.

**Tests.** `AddedAfterRestoreTest.aDeviceThatHasYetToHearOfHerSeatWritesUnderTheOldId` and `…ReadsUnderTheOldId`, both seen to fail. The warning has no test.

**Cost.** While any shard is down, a former member's send to a restored ward expires, where it was refused at once.

**Left.** An independent check by a model found that the send of someone who never was a member is not refused there, and waits until it expires. The shard gives her the same answer as it gives a member whose seat has yet to be handed back, and a refusal would stop that member's message. `soIsSomeoneWhoNeverWasOne` is expected to fail.

**Fixed later.** A member whom a successor leaves out is refused after 45 s, and a send that never left can be refused truthfully. So the same now holds once neither the relay nor either witness has shown her any of the ward (`Impasses.isShutOut`).
A witness does show it to a member whose seat is yet to be handed back, and she waits as before (`butNotAMemberWhoseWholeWardHasYetToBeHandedBack`). If the witnesses have lost it too, she is refused, and must send again.
