# A stray quote revoked people who were on the list

**Found by.** An independent check by a model, on real processes.

**How it showed.** A quote that was left open was closed by one four rows down, and `sync` revoked the people between.

**Cause.** The rows became one cell's text, and nothing looked at cells of several lines.

**Fix.** Such a row is refused if text follows its closing quote, or if its first line and a later one are each as wide as a row.
Other cells of several lines read as before.

**Test.** `StaffListTest`: `aStrayQuoteThatWouldSwallowRowsIsRefused` and `aCellMayHoldSeveralLinesWithSeparators`.

**What did not work.** Strict quoting alone is not enough: an inch mark at the end of a cell closes the quote in a way that is
valid CSV.

**Cost.** A cell whose lines really look like rows is refused.
