# One damaged note kept the authority from starting

**Found by.** An independent check by a model, on real processes.

**How it showed.** A flipped bit in the note of an urgent message gave a parser's error, with no file named.

**Cause.** The error escaped from the code that takes up open calls, or mutes.

**Fix.** Such a note is named in the log and dropped, since devices state calls and mutes again. Notes have no checksum, so damage that still parses goes unseen.

**Test.** `PagingTest.damagedNotesStopNeitherTheAuthorityNorOtherCalls`.
