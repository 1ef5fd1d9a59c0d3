# The Python verifier showed disowned messages as good

**Found by** its authors, who listed it as a limit, and shown on real processes by an independent check by a model.

**Cause.** It had no implementation of cut-offs.

**Fix.** `verifier/cutoffs.py` works them out from an export's own entries. For an extract it marks those that the exporter lists, as `audit` does.

**Test.** `conformance/test_samples.py`, on an export that the command line made, and `test_cutoffs.py`.

**Cost.** None.
