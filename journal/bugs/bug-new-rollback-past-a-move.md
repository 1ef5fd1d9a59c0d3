# A rollback to just before a move went unnoticed

**Found by** an independent check by a model, on real processes. Disks were copied in a quiet moment, two replicas moved to new hosts, and one of those saved a message. The old hosts were then rolled back, and used its index again.

**Cause.** [Only the word of a shard's hosts counts](../rolled-back-snapshots.md#whose-word-counts), since one of them must have committed whatever came next. But what came next was a change of voters, and leaders lodged only commands.

**Fix.** A leader commits an empty command, and so lodges it, before it changes the voters.

**Test.** `RolledBackTest.oldCopiesFromJustBeforeAMoveAreExposedByTheLeaderThatMadeIt`, which failed before the fix.

**Cost.** One more entry for each move. Such a rollback now closes the shard even if no message was lost.
