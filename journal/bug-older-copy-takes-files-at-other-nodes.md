# Nodes saved files into an older copy of the share

**Found by** an independent check by a model. Those files did not open once the right share was back, and every node then refused files.

**Cause.** A node refused a copy only if it predated that node's own last write. The others wrote their marks forward, and outvoted it.

**Fix.** `OlderCopies` refuses a place whose mark is behind one that the node has read there before. That alone misses a copy made since the last mark. So the writer also looks for its last object, and if that is missing leaves `older-copy` there, which every node heeds, even after a restart.

**Cost.** One small read for each mark, and a chunk's for two marks after a write. An object that is lost within those two marks stops files until it is back, or the operator steps in.

**Left.** A copy that is only seconds old takes files until the warning is read, or for good if the writer dies first. Changing the mark with each write would narrow that, but makes one object hot. Nodes that are all stopped during the swap notice nothing.

**Tests.** `OwnedBucketTest.everyNodeRefusesACopy…`, `anOlderCopyIsRefused…` and `theOperatorCanSettle…`.
