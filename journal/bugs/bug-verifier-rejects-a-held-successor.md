# The Python verifier rejected a held ward that was restored

**Found by** an independent check by a model. It said `WRONG_ROSTER` of an export that `audit` called sound.

**Cause.** A hold is no part of the roster's hash, but the protocol's page did not say so, and the verifier followed the page.

**Fix.** Both now leave the hold out.

**Test.** `RecordsAgreeTest`, whose ward is held and restored.
