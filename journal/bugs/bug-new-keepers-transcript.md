# A keeper who was named after a restore got no withdrawn text

**Found by** an independent check by a model. The transcript showed only "[withdrawn]" in the earlier part.

**Cause.** Each part asked its own charter who the keeper is, and a closed part's never changes.

**Fix.** The keeper of a later part is also the keeper of those before it.

**Test.** `RecordsAfterRestoreTest`.
