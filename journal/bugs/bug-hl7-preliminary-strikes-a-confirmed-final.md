# A preliminary value struck out one that had been made final

**Found by** an independent check by a model.

**Cause.** Status `U` makes a value final without repeating it, but left its stage preliminary.

**Fix.** Such a line raises the stage of the last result that it names.

**Test.** `WhatAReportReplacesTest.aPreliminaryValueDoesNotStrikeOutOneThatWasMadeFinal`.
