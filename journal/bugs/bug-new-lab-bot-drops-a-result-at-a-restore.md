# The example bot dropped a result at a restore

**Found by.** An independent check by a model, on real processes.

**How it showed.** A critical result was on its way when the nodes were lost. The bot posted later results, but not that one.

**Cause.** It tried a failed result again only at its next start, and a bot may run for months.

**Fix.** After 30 s it does what a start does: it asks about the old id, and posts under a new one if that is still unknown. A result that has been amended meanwhile is not repeated.

**Test.** `ExampleBotsTest.aResultOfUnknownFateIsAskedAboutAndPostedAnewWithoutARestart`, which failed first.

**Cost.** If the first copy is handed back after that, the result is posted twice.
