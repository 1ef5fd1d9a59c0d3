# A mention was lost at a restart of the authority

**Found by.** An independent check by a model, on real processes.

**How it showed.** A second mention was waiting its 15 s. In a muted ward nothing else woke the phone.

**Cause.** It waited only in memory.

**Fix.** A mention is a note from when it is asked for until it has gone.

**Cost.** Two changes of notes for each phone that is mentioned.

**Test.** `RingerTest.aMentionIsStoredUntilItHasGoneEvenWhileItsPhoneRests`.
