# The example bot posted a critical value after its amendment

**Found by.** An independent check by a model, on real processes.

**How it showed.** With K 6.4 and then K 4.1 in the file, the bot posted 6.4 again when the file was rewritten in place, and after a restart that followed a refusal or an outage.

**Cause.** A half-written file looked like a result that had come back. The journal was written only once a send had settled, and a refusal left a blank that matched nothing.

**Fix.** A result is in the journal before it is sent, and waits for the outcome of its sample's last. A sample whose lines stop short of where they ended before is held until it has stayed so for 30 s. `LabResultsBot` skips a line that is not UTF-8.

**Test.** `PipeIT.thePythonBotNeverPostsAResultAfterItsAmendment`.

**A writer that stalls.** After 30 s the bot posted the first line again. It now also waits while a process has the file open for writing,
and a rewritten file that ends in a new result repeats none before it (`PipeIT.thePythonBotWaitsForAWriterThatStallsBeforeAnAmendment`).

**Still possible.** Linux shows only the open files of one's own user. A writer that is another user's or another machine's, or that closes the file between two lines,
and then stalls for over 30 s, cannot be told from one that withdrew the second. Never going back was weighed, but a result that really returns would then be lost.

**Cost.** A withdrawn amendment is posted 30 s late. The bot has a second file, `.outcomes`.
