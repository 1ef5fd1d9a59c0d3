# The log called everyone in a sync renamed

**Found by** an independent check by a model. One new name needs `--renamed`, which was then logged of every joiner and leaver.

**Cause.** The log printed what an order permitted.

**Fix.** It prints what the order changed.

**Test.** `ActsCommandsTest`.
