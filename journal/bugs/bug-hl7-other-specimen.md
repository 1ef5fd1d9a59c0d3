# One specimen's result struck out another's

**Found by** a model that tried to break [the new design](../hl7-what-stands.md). They shared a type or a placer's number. So did two organisms that only their names told apart.

**Cause.** All that was known of a specimen was one set of names, of which any one sufficed.

**Fix.** Each trait is compared by itself.

**Test.** `WhatAReportReplacesTest`.
