# A joiner passed over a fork for want of a proof

**Found by.** The authors, who listed it as a limit.

**How it showed.** A member compared heads with a device that had joined at a later checkpoint. The relay declined to prove the older head, and the joiner said "incomparable" and went on sending.

**Cause.** The joiner lacks the hashes that would decide it, and held a missing proof against nobody. A shared PC passed over its user's kept heads in the same way.

**Fix.** A receipt from before the checkpoint is a debt of the relay's, and is stored as one. The conversation is *behind*, sends wait, and the warning comes after 15 s. The device asks until a proof shows agreement or a fork.

**Test.** `DoubtfulComparisonTest.aForkFromBeforeAJoinersCheckpointIsNotPassedOverForWantOfAProof` and `ForkTest`.

**What was weighed, or went wrong.** With no relay the joiner cannot know, so it can only wait. Only a relay's key makes such a receipt, so a member cannot hold up an honest relay's ward for longer than one answer.

**Cost.** A joiner that compares while it is offline is *behind* until it has connected. No format changed.
