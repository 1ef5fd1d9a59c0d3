# The page listed a notice as posted before it was saved

**Found by** an independent check by a model, once, while two witnesses were down.

**Cause.** The call was answered as soon as the sends were queued. The dialog then listed the notice and emptied its box.

**Fix.** It waits for every channel's receipt. After a refusal, or 15 s, it says so and keeps the words under their id, so that posting again doubles nothing.

**Test.** `BoardRoutesTest`, which failed first.
