# "I have reached them" did not end a call for all

**Found by.** An independent check by a model, on real processes.

**How it showed.** The backup of a role was still woken, and readers in a ward were still asked to acknowledge.

**Cause.** The button sent the author's own acknowledgement, which readers ignore [on purpose](bug-new-own-acknowledgement-ends-the-call.md).

**Fix.** The button's acknowledgement carries the extension `reached`, which ends the call for all. Those who had not answered are shown as such. A plain one ends nothing, in a ward either.

**Wrong guess.** At first a plain one still ended a call in a ward. A program that acknowledges all that it reads would then have taken its own call off its readers' screens.

**Test.** `WhoIsCalledTest.aCallerWhoHasReachedThemEndsTheCallForAll`.
