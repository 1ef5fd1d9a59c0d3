# An audience had the wrong readers

**Found by** an independent check by a model. "Ward 1.1" took in "Ward 11". Someone with two posts was left out of the second. A name with a wide space made a new audience at each `seat`.

**Causes.** Departments were compared by a key that drops punctuation. The staff list kept one row for each person. A name was stored tidied, and compared as typed.

**Fix.** Every row counts, and both names are tidied alike. A department that only nearly matches is an error that names its line.

**Test.** `BoardPlanTest`.
