# The seating example left people out, and ended with 0

**Found by.** An independent check by a model, on real processes.

**How it showed.** With merged cells only each ward's first person was seated. "WARD 7" founded a second ward beside "Ward 7", and someone who had left the list stayed in the first.

**Cause.** A row with no ward counted as someone who has none. Spellings were compared only within one file.

**Fix.** A row with no ward is refused unless some ward is named in two rows running, which merged cells never are. The first rule, that no ward is named twice, missed a ward in two blocks. A ward that has been founded is known in any case.

**Test.** `ExampleBotsTest.seatingRefusesWhatMayBeMergedCells` and `seatingKnowsAWardInAnotherCase`, which were not run without the fix.

**Cost.** A list with only some cells merged still reads as people who have no ward. A list that has someone with no ward, and no ward in two rows running, is now refused although it may be right, as the next check showed.
