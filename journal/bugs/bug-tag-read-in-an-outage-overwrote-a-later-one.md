# A tag that was read with no connection overwrote a later one

**Found by** an independent check by a model, on real processes. It came with a fix for [a needless error](bug-tag-refused-on-a-device-that-was-behind.md), and was never released.

**How it showed.** A pipe read a `tag` for Bob while it was cut off. A colleague tagged Carl. The pipe came back, and the bed was Bob's again.

**Cause.** The pipe asked the relay where the ward stood as the line came. The answer came after the outage, so Carl's tag counted as earlier.

**Fix.** That fix is undone. A tag is judged by the title that the device held as the line was read.

**Cost.** The needless error is back.

**Test.** `PipeTagsIT.aTagThatWasReadWithNoConnectionOverwritesNoLaterOne`, which failed first.
