# The list's one line ended inside a dose

**Found by** the authors, following a lead from an independent check by a model.

**How it showed.** "Give 10 mg", with "ONLY IF she wakes" on its next line, stood in the list as "Give 10 mg …". "12 500 units" could end at "12".

**Cause.** The line wrapped at any space. The earlier fix had only kept a run of digits together.

**Fix.** All from the first number on is one unbroken piece, so it is either wholly on the line or out of sight. The browser does the measuring.
Drawing the two halves as two texts would have been simpler, but would isolate them from each other, and so reorder a right-to-left line.

**Cost.** A long message that begins "Bed 4" is listed as "Bed …". The line is still a visibly cut opening, so a dose that is spelt out in words is not held back.

**Test.** `QuotingTest.theListShowsANumberOnlyIfTheWholeMessageFits`, which failed first. It replaces a test that allowed any number that was itself whole.
