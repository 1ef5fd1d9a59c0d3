# A handover by hand ended at a gap

**Found by** an independent check by a model. Whoever took the role to cover the gap was replaced by nobody.

**Cause.** A gap counted as a new shift.

**Fix.** It dates from the shift before it.

**Test.** `TimetableTest`.
