# `erase` chose an index that its own device refused

**Found by** an independent check by a model, on real processes.

**How it showed.** A message of a restored part was corrected twice in the successor. `erase` of the successor said that it would stop before the second correction, and was then refused. Nothing was erased.

**Cause.** `ErasureCut` kept only the correction that stands. The device keeps every correction of a message that stays in an earlier part.

**Fix.** So does `ErasureCut` now. Taking each index from `erasableBefore` was rejected, since that looks at one part alone, and would keep what `--keep-days` may erase from all at once.

**Test.** `ErasureCutTest`, with a further assertion that was seen to fail first.

**Cost.** None: the order that it replaces was refused.
