# After a restore, an index could name the wrong message

**Found by** an independent check by a model.

**How it showed.** `corrected_by`, `cites` and transcripts gave a number that counted in another part.

**Cause and fix.** They printed a bare index. They now give the part too, as `corrected_in` and `cites_in`, or in words.

**Test.** `VersionsTest.aNewDeviceShowsNoOldMessageAsStandingBeforeItHasAllOfALongSuccessor`, for a transcript's mark. None covers `cites_in`.
