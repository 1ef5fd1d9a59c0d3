# A mistyped `sync --keep` revoked the person

**Found by** an independent check by a model. Nothing said that the name matched nobody.

**Cause.** The names were only used to spare leavers.

**Fix.** One that nobody has is refused, before any change.

**Test.** `AuthorityCommandsTest`.
