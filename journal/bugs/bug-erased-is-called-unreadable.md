# A former member was told that an erased message does not decrypt

**Found by** an independent check by a model. Ben was offline while he was sent a message and removed, and it was then erased. `[unreadable]` blamed its sender.

**Cause.** Only a device that has verified the order says "erased", and that order lies past his removal.

**Fix.** Such a message is `NOT_SUPPLIED`: erased, or withheld. Calling it erased would take the relay's word.

**Test.** `ErasureTest`, which had expected the old answer.
