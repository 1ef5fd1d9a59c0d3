# Next month's rota unseated today's stand-in

**Found by** an independent check by a model. He had no shift in the new file, so he came off the rota at once. A first file that began later left the role vacant too, with no gap printed.

**Cause.** Only people in the old shifts were kept.

**Fix.** The present holder and backup stay if the file leaves the present shift alone. A vacancy before the first shift is printed as a gap.

**Test.** `TimetableTest`.
