# The example bot posted a critical value after its amendment

**Found by.** An independent check by a model, on real processes.

**How it showed.** With K 6.4 and then K 4.1 in the file, the bot posted 6.4 again when the file was rewritten in place, and after a restart that followed a refusal or an outage.

**Cause.** A half-written file looked like a result that had come back. The journal was written only once a send had settled, and a refusal left a blank that matched nothing.

**Fix.** A result is in the journal before it is sent, and waits for the outcome of its sample's last. A sample whose lines stop short of where they ended before is held until it has stayed so for 30 s. `LabResultsBot` skips a line that is not UTF-8.

**Test.** `PipeIT.thePythonBotNeverPostsAResultAfterItsAmendment`.

**A writer that stalls.** After 30 s the bot posted the first line again. It now also waits while a process has the file open for writing,
and a rewritten file that ends in a new result repeats none before it (`PipeIT.thePythonBotWaitsForAWriterThatStallsBeforeAnAmendment`).

**A writer that cannot be seen.** Linux shows only the open files of one's own user. A writer that is another user's or another machine's, or that closes the file between two lines,
cannot be told from one that withdrew the second line, however long the bot waits. So the bot no longer chooses. It tells the ward that the sample is uncertain, with both results, urgently if either is critical,
and posts the last line again once the file has it. The 30 s now only keep that message rare. Saying nothing was weighed, but a withdrawn result would then stand.

A writer that stalled within the flag `critical` also made the old result look new. A last line with no newline now counts as the result that was posted before.
At first that made a further line with no flag urgent too, so it holds only if the file has lost that result (`ExampleBotsTest.aFurtherLineWithNoFlagAndNoNewlineIsNotUrgent`, which failed first).

`ExampleBotsTest.aWriterThatStallsUnseenBeforeAnAmendmentDoesNotBringBackTheResult` and `norDoesOneThatStallsWithinItsFlag` failed first.
`BotsIT.thePythonBotPostsEveryAmendmentHoweverTheFileChanges` had expected the earlier result in just this case, and now expects the doubt.

**Cost.** A laboratory that withdraws an amendment by deleting its line gets a doubt, 30 s late, and must append the result that stands. The bot has a second file, `.outcomes`.
