# A table in a text lost its leading spaces

**Found by** an independent check by a model. Its headings moved to other columns.

**Cause.** Every field was stripped at both ends.

**Fix.** Prose and notes keep leading spaces, and a value that may be a table begins on its own line.

**Left.** A first row that follows a leading `\.br\` was [fixed later](bug-hl7-first-row-loses-its-indent.md).

**Test.** `OddReportsTest.aTableKeepsItsColumns`, which failed first.
