# Laboratory results that agree are put in doubt

**Seen.** Found by an independent check by a model. Three kinds of report say "ASK THE LABORATORY" for no good reason:

| Report | Cause |
|---|---|
| A series of numbers whose name has a colon, as in "Glucose: bedside" | `A_NUMBER` takes the first ": " for the end of the name, so the value is not seen as a number |
| The same text again, with a leading space | Leading spaces are now kept, and compared |
| A final that has numbers, sent again with another order note | `notesDiffer` asks of each line, and not of the report, whether it gives a number |

By reading, all came with 061bbc36.

**Not fixed.** It was found after the code was frozen for the release. That commit stays, since what it fixed was worse: results were struck out or cancelled wrongly. These are false doubts only.

**Test.** `known-issues/series-with-a-colon-is-doubted.py` shows the first kind.
