# A witness with a damaged file never started again

**Found by** an independent check by a model, on real processes. Every start ended with a stack trace.

**Cause.** Nothing handled a failed checksum there.

**Fix.** `DamagedHeads` moves the store aside, at once or at the start after the damage was met, and the witness begins empty.

**Test.** `DamagedFilesTest`, which damages each kind of file of a node and of the witness.

**Cost.** Until the nodes have lodged their positions again, which takes a second, that witness could not expose a rollback.
