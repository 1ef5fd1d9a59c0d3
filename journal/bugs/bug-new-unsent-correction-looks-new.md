# An unsent correction looked like a new message

**Found by.** An independent check by a model, in a browser.

**How it showed.** Under *Not sent*, nothing said that discarding it would leave an earlier dose standing.

**Cause and fix.** The outbox drew only its words. It now labels it as a correction.

**Test.** `OutboxTest.aCorrectionThatWasNotSentSaysThatItIsOne`, which failed first.

**Cost.** None.
