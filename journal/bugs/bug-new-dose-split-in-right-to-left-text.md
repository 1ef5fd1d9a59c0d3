# A dose was split in right-to-left text

**Found by** an independent check by a model.

**How it showed.** In Arabic or Hebrew, "0٫5 mg" was drawn as "5 mg0٫", and "25 000 units" as "000 units 25".

**Cause.** `Doses` knew only the full stop and the comma inside a number, so its left-to-right mark went into the middle.

**Fix.** It also knows the Arabic separators, the middle dot, apostrophes and dashes between digits, and a space before exactly three digits. The page had also taken the Arabic separators for right-to-left writing, which the first fix missed.

**Test.** `LegibleTest.aNumberLeavesTheWordBeforeItOnlyForItsUnit`.

**Cost.** "bed 12 500 mg" is now drawn as one run, in the order written.
