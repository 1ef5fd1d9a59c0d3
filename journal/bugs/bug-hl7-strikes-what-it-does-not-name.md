# Three results were struck out by one that did not name them

**Found by.** An independent check by a model, on real processes.

**How it showed.** A correction of a histology's main text struck out its addendum. A swab of the groin struck out a positive one of the nose. A glucose of 10:30 struck out a final one that had only its order's time.

**Cause.** An addendum counted as an earlier value of its code. The site (OBX-20) was shown but not compared. No time agreed with any time.

**Fix.** Each now puts both in doubt. A final result in a partial report has its order's time if it gives none.

**Cost.** A laboratory that dates such a result only when it repeats it gets a doubt, if the value has changed.

**Test.** `OddReportsTest`, which failed first.
