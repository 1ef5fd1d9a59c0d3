# The page took the parts of a restored ward for separate conversations

**Found by** a review of the page by a model, and an independent check by a model. This also covers bugs 78 and 79, and the first half of 76.

**How it showed.** With text in the box, the page stayed on the old part and showed nothing new, and the draft was lost. A correction of an old message
was falsely crossed. *Correct* could open another patient's order. The list had twins and false unread counts, and what a shared PC had left unsent could not be found.

**Cause.** Drafts, waiting messages, citations and lines of the list were each kept by a part's id, and a citation was a bare index.

**Fix.** The page names a ward by its newest part (`wards.js`). Its one line, outbox and composer cover all parts, and a citation names its part.
Commands and transcripts also say when an index counts in an earlier part. A founding that has yet to land is not listed. What a user wrote after the
restore tells her other devices that she had read what came before.

**Test.** `RestoredPageTest`.

**What failed.** The newest part was first found by following each part's successor. After a reload the old part may be listed last, and the draft was missed.

**Cost.** None.
