# A new key brought back an ended absence

**Found by.** An independent check by a model, on real processes.

**How it showed.** One of three hosts was down while someone came back on duty. After `replace-key` she was off duty and muted again.

**Cause.** Joined hosts took all notes from the one that had most, which says nothing of their age.

**Fix.** Each user's newest signed records stand, from whichever host. Other notes bear no date, so they go by the majority of the hosts with the longest directory.

**Not taken.** The union of all notes, which would open calls that had been answered.

**Test.** `JoinedNotesTest`.
