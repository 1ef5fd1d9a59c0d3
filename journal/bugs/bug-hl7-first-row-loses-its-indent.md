# A table's first row lost its indent after a line break

**Found by** an independent check by a model. Its headings stood over the wrong columns.

**Cause.** The indent was copied from the text as it came, and the unescaped text was stripped. So any escape sequence before the spaces lost them.

**Fix.** It is taken after unescaping, in results and in notes.

**Wrong guess.** Only a command at the very start was first kept from becoming a space. `Hl7MessageTest` has two in a row.

**Test.** `OddReportsTest.aTablesFirstRowKeepsItsIndentWhateverComesBeforeIt`, which failed first.
