# A `pipe` request that waited was judged as of its turn

**Found by** an independent check by a model, as what [an earlier fix](bug-file-lands-unmarked-after-a-stop.md) had left.

**How it showed.** A request waited behind another's file, while its user ran other commands. An order was saved under a patient who was tagged after it was written. Another landed unmarked after a later STOP, as did a feed's message with a file. A withdrawal blanked a later correction, and got the pipe's own next correction refused.

**Cause.** Only a send's date counted from when it was read. Its sight, its patient and a withdrawal's date were taken at its turn. Readers looked for later words only behind a message with a file that was no feed's.

**Fix.** `PipeSights` takes the sight and the patient as each line is read. Only the pipe's own earlier `tag` can change that patient. A withdrawal has an age, and is refused if a version was written since. `LaterWords` has a message that waited declare its device's later words as skipped, as the page does, and readers mark it.

**Wrong guess.** To have readers compare the dates of all of a device's messages. That reads back for every message of a burst, and marks falsely when a clock steps back. A listener did not do either: it is not told of what another process sends.

**Cost.** A request that waited also waits for later words that are ahead of it in the outbox, [within limits](bug-later-words-stalled-a-pipe.md). If it has no file, it is shown as crossed too.

**Limits.** A request with `seen` or `reply` has its sight taken at its turn if it is behind one whose conversation the device lacks. A Java program's message is marked only if it has a file and is no feed's.

**Tests.** `HeldUpIT`, `AgedSendsTest`. A known issue in `VersionsTest` shows what is left.
