# Corrections did not reach across restores

**Found by** an independent check by a model. The case of an extract was found by a model reading the code.

**How it showed.** An order that had been corrected before a restore, and again after it, left two doses standing. After two restores a correction
showed as a reply. An extract of an old part missed every correction in its successor.

**Cause.** `Annotations` kept the successor's corrections apart from the others, and matched only two of the versions. `Annotator`, `ItemReader` and
`Extraction` looked one part away at most.

**Fix.** `PartsRead` gives a reading all the parts, and `Corrections` orders places across them. Transcripts and extracts use that reading.
A mark that points into another part gives its id.

**Tests.** `VersionsTest.versionsOnEverySideOfTwoRestoresAreOneLine`, and `VersionsModelTest`.

**Cost.** Catching up an old part also catches up every later one.
