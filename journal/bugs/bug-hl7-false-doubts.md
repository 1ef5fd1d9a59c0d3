# Laboratory results that agree are put in doubt

**Seen.** Found by an independent check by a model. Three kinds of report say "ASK THE LABORATORY" for no good reason:

| Report | Cause |
|---|---|
| A series of numbers whose name has a colon, as in "Glucose: bedside" | `A_NUMBER` takes the first ": " for the end of the name, so the value is not seen as a number |
| The same text again, with a leading space | Leading spaces are now kept, and compared |
| A final that has numbers, sent again with another order note | `notesDiffer` asks of each line, and not of the report, whether it gives a number |

By reading, all came with 061bbc36.

**Fix.** The end of a name is found by the digest that is kept of it. One leading space is ignored when texts are compared. More still count, since they can move a mark to another column.

**Left.** The third kind. Asking of the whole report would leave "Culture: See note" unmarked beside a cell count, under the notes "No growth" and "MRSA". That is worse than the doubt, and `DoubtByDefaultTest.aNumberOnAnotherLineDoesNotShowThatTheOrdersNoteIsNoFinding` now forbids it.

**Test.** `DoubtByDefaultTest.whatOnlyAddsToAnOrderOrRepeatsItRaisesNoDoubt` now has names with colons. It still passed without the fix, since its small seeds never chose a series, so it has 1,000 more that take each shape in turn. `oneLeadingSpaceChangesNothingButAnIndentMayBeAnotherColumn` is new. `known-issues/words-under-a-new-note-are-doubted.py` shows the third kind.
