# The Python verifier knew no patient, withdrawal or standing version

**Found by** an independent check by a model. It printed a withdrawn order unmarked and without its patient, and said to update.

**Cause.** It read each post alone, and took every critical extension for an unknown one.

**Fix.** `versions.py` follows the rules of `docs/messages.md`, and reads what an extract's exporter states.

**Test.** `RecordsAgreeTest`.
