# An urgent call with a small photo waited behind an ordinary upload

**Found by** an independent check by a model, in Chromium at 1 Mbit/s. Behind a 20 MB file, urgent words with a 100 KB photo called nobody for 192 s.

**Cause.** [The last fix](bug-urgent-words-wait-for-a-file.md) looked only at the message's own file, and a conversation's files went strictly in turn.

**Fix.** Urgent files have a queue of their own, which also serves a photo with no words, and an urgent correction. What they overtake is marked for its readers, as when words overtake it.

**Rejected.** Always sending urgent words ahead. Withdrawing them, or correcting their patient, would then never take the photo along.

**Test.** `UploadsTest.anUrgentFileDoesNotWaitForAnOrdinaryOneWhichIsThenMarked`. It failed first.
