# `pipe` outlived its device, died on a bad line, and hid a revocation

**Found by.** An independent check by a model, on real processes.

**How it showed.** After a short disk fault it stayed up and failed for ever, and gave an `error` for a send that later landed. One line in Latin-1 ended it. Revoked, it said nothing.

**Cause.** It never looked at the device's trouble, turned any failed future into an `error`, and read lines outside its `try`.

**Fix.** `PipeOutput` gives a send that is on disk one `outcome`, which is `pending` if the pipe ends first. The pipe exits with 1 when its device stops or is revoked, or its output is lost. A bad line gets an `error` with its `ref`. A `pending` outcome makes the exit status 4. It also posts the remark for an overruled send that another process left.

**Test.** `PipeIT.aRevokedPipeSaysSoAndEnds` and `PipeIT.textIsPostedAsGivenOrNotAtAllAndABadLineStopsNothing`.

**What was weighed, or went wrong.** A send whose own commit failed gets no event. A failed sync may still have reached the disk, so `error` could be false, and so could `pending`.

**Cost.** None.
