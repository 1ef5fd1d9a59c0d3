# A torn directory file stopped a server from starting

**Found by.** An independent check by a model, on real processes.

**How it showed.** The authority would not start after a power cut left zeros at the end of its file, nor a node whose copy was
damaged at its start.

**Cause.** Only a short record counted as an unfinished write, and a damaged start was taken for another authority's.

**Fix.** The authority drops a bad record if no other follows it, and keeps its bytes beside the file. If it had been confirmed, a
server holds it, and the authority hears that it is behind. A node mends the start, unless a sound chain follows from it.

**Test.** `DirectoryTest`: `aLastWriteThatAPowerCutLeftPartlyZeroLosesOnlyThatWrite` and
`aMirrorWhoseFileIsDamagedAtItsStartFetchesItAgain`.

**Cost.** None.
