# A member's send was refused as an outsider's

**Found by** an independent check by a model. It was written 19 ms after its author had been added again.

**Cause.** An earlier send had asked the relay for its head, and that answer refused all that were pending.

**Fix.** It refuses only those from before the question. The others ask again.

**Test.** `SetbacksTest.aSendIsNotRefusedOnAnAnswerFromBeforeItWasWritten`.
