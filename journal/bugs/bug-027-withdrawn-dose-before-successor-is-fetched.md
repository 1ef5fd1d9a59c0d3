# A new device showed a withdrawn dose until it had fetched a long successor

**Found by** a review by a model, and first recorded as a limit.

**How it showed.** The page and transcripts showed an old part at once, marked only by what the device held of the successor.

**Cause.** `annotationsSince` started the fetch, and answered without it as if nothing were missing.

**Fix.** The page, transcripts and extracts wait for every later part. Any reader that still lacks some of one, as when it is offline, marks each old
message as one that may have been corrected.

**Test.** `VersionsTest.aNewDeviceShowsNoOldMessageAsStandingBeforeItHasAllOfALongSuccessor`.

**Cost.** An old part opens slowly on a new device, if its successor is long.
