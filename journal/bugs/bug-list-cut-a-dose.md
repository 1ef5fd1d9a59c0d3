# The list's one line ended inside a dose

**Found by** the authors, following a lead from an independent check by a model.

**How it showed.** "Give 10 mg", with "ONLY IF she wakes" on its next line, stood in the list as "Give 10 mg …". "12 500 units" could end at "12".

**Cause.** The line wrapped at any space. The earlier fix had only kept a run of digits together.

**A first fix** kept all from the first number on in one piece. That left "Give ten units", with its condition out of sight, and no list of number words would have caught "Give insulin … NOT".

**Fix.** A message that fits two lines is shown whole. Any other gives way to its author's name and "Open it to read it in full". The style sheet decides, so a resize or another font cannot leave a cut text.

**Cost.** The list no longer shows how a long message begins, and its lines differ in height.

**Test.** `QuotingTest.theListShowsAMessageWholeOrOnlyPointsToIt`. It replaces a test that allowed the words before a number.
