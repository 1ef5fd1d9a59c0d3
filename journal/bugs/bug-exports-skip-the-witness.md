# Exports, extracts and transcripts missed a withheld correction

**Found by** an independent check by a model.

**How it showed.** The relay kept a correction from the keeper. `read` exited with 4, but each kind of file held the old dose unmarked, with status 0.

**Cause.** The question to the witness was in `ReadCommand`, and the other commands ended before a round would have asked it.

**Fix.** The device asks as it makes each file, for every part of the ward, so the library and the page do too. A transcript says that it is incomplete, and an extract marks its messages as possibly corrected.

**Cost.** A round trip to the witness, or five seconds if it is silent.

**Test.** `WithheldFromRecordsTest`.
