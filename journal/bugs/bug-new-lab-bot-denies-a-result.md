# The example bot denied a result that it had posted

**Found by.** An independent check by a model, on real processes.

**How it showed.** "Result A1002?" was answered with "No result yet".

**Cause.** The sign counted as part of the accession.

**Fix.** Signs at the end are dropped, unless a sample has that very name.

**Test.** `ExampleBotsTest.aQuestionMayEndWithPunctuation`, which was not run without the fix.

**Cost.** None.
