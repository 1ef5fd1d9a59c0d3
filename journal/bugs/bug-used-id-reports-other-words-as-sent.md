# Other words under a used id were reported as sent

**Found by** an independent check by a model. A notice and a team call sent nothing, and exited with 0.

**Cause.** The core gave the first outcome for any words. Only the command `send` compared them.

**Fix.** The core compares, in `Repeats`. It reads a saved message from the chain, since a digest in the outbox would outlast an erasure. For an erased message it can only give the first outcome.

A second check found that a founding was still not compared, and that in `pipe` a refused change failed the next request too. Both are mended.

**Tests.** `RepeatsIT`, `RepeatedRequestsTest.otherWordsUnderAUsedIdAreAnErrorEvenInACopy`.

## When the first cannot be read

The device still gave the first outcome then. It now fetches the entry and its key, and if it still cannot compare, fails with words that say so. A send that was queued before its copy caught up is compared once the key comes, and is of unknown fate if none does.
The cost is that a true repeat of an erased message is an error too. Tests: `RepeatedRequestsTest`, `ErasingTest`.
