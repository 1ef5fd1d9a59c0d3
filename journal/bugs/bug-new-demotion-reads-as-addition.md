# A demotion was shown as an addition

**Found by.** An independent check by a model, on real processes.

**How it showed.** After `add --no-admin`, `read`, a transcript and an audit said "ada added ben". A newcomer with an admin's rights was only "made admin".

**Cause.** The wording went by each seat's rights, and not by whether its user was a member already.

**Fix.** It has words for all four cases.

**Test.** `TranscriptPartsTest`. It was not run without the fix.

**Cost.** Entries of 0.1.0 do not say who was a member, so a change of rights there still reads as an addition.
