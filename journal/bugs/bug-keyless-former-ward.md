# A former ward without its key was called readable

**Found by** an independent check by a model. On a new device, `recover` counted a ward that its user had left as readable, and `read` exited with 0 and no words.

**Cause.** Only a member's status said that a key was missing.

**Fix.** Everyone's does.

**Test.** `WithheldFromRecordsTest`.
