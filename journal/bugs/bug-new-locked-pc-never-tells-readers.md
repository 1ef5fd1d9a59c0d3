# Readers were not told of a cancelled dose that a shared PC had sent

**Found by.** An independent check by a model, in a browser.

**How it showed.** A dose left, was cancelled, and the PC was locked. At unlocking its author was told that it had gone, and readers saw it unmarked.

**Cause.** Only sends in the outbox got a remark, and a new sign-in has an empty one.

**Fix.** `DoubtfulMessages` posts the remark, unless the chain has it already.

**Test.** `CarryOverTest.aMessageThatLandedThoughItWasCancelledIsReported`.

**Cost.** None.
