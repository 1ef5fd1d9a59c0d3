# A comment struck out a critical result that was no number

**Found by** an independent check by a model, which tried [the last fix](bug-hl7-valueless-line-strikes-a-value.md). "Phoned to the ward" struck out a final meningococcal "DETECTED".

**Cause.** So that prose could replace "Pending", that fix spared only numbers.

**Fix.** Prose strikes out a word only if that was preliminary and not critical, and the prose is final. Otherwise both stay, in doubt. A list of words that mean "pending" was rejected, as it has no end.

**Test.** `WhatAReportReplacesTest.aCommentStrikesOutNoWordThatIsFinalOrCriticalOrOfItsOwnStage`, which failed first.

**Cost.** A "Pending" with no status of its own now stays, in doubt. The test of that word now marks it as preliminary, as the check's own case did.
