# Colleagues could not compare as a restored ward moved to its new part

**Found by** an independent check by a model, in Chromium. Both were told that the code was for another conversation.

**Cause.** The page took only a code for the part that it had open.

**Fix.** It takes one for any part of the ward, and compares that part.

**Test.** `RestoredPageTest.colleaguesCompareThoughTheWardMovesToItsNewPartBetweenTheirCodes`.
