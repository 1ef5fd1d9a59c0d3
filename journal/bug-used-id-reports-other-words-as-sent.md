# Other words under a used id were reported as sent

**Found by** an independent check by a model. A notice and a team call sent nothing, and exited with 0.

**Cause.** The core gave the first outcome for any words. Only the command `send` compared them.

**Fix.** The core compares, in `Repeats`. It reads a saved message from the chain, since a digest in the outbox would outlast an erasure. For an erased message it can only give the first outcome.

A second check found that a founding was still not compared, and that in `pipe` a refused change failed the next request too. Both are mended.

**Tests.** `RepeatsIT`, `RepeatedRequestsTest.otherWordsUnderAUsedIdAreAnErrorEvenInACopy`.
