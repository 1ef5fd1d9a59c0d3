# A correction that came before its own report struck out another specimen for good

**Found by** an independent check by a model. It showed on a result of 0.5.0, but any result can go that way.

**Cause.** A correction with no time or site fits the only result that is known. When its own report came, the words of the result that it had struck out were no longer used.

**Fix.** If a late report is what makes a struck result stand, its words are taken from the version before, and it comes back in doubt. That is not done while a ward cannot be read, or a forgotten post is near, or [after a withdrawal](bug-hl7-withdrawn-value-comes-back.md).

**Left.** Until that report comes, the result is struck out (`correction-strikes-another-specimen.py`). The bytes are those of an ordinary correction, so a doubt here would be a doubt on every correction that gives no time. Only one earlier version is kept, so nothing comes back from a message that has been changed again.

**Test.** `OldPostingsTest.aResultComesBackOnceTheCorrectionThatStruckItOutFitsAnotherSample`, which failed first, and `AnyOrderOfArrivalTest.aCorrectionThatComesBeforeItsOwnSampleCostsNoOtherInTheEnd`.
