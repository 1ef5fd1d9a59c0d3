# A doctor whose answer crossed a correction is not called for it

**Found by.** An independent check by a model, on real processes.

**How it showed.** A backup's acknowledgement of "5 mg" landed just after the correction to "0.5 mg". The sender was offline, and the holder acknowledged the correction. The backup was shown as owing an answer, but got no push or page.

**Likely cause, from reading.** Only the sender's devices tell the authority who is bound to answer a correction. Once the role has answered, `Summoner` calls only those.

**Fix.** None yet. [The fix for a late answer](bug-late-answer-takes-a-correction-from-the-backup.md) does not cover it: the check still fails with that.

**Test.** None yet.
