# A changed value stood beside the old one, with no doubt

**Found by** an independent check by a model.

**Cause.** Three shapes passed for different things, or for a repeat: a correction under the analyte's own test, one name coded in two systems, and a level that only a note gives.

**Fix.** Each puts both values in doubt. Notes count only beside a value that is no number, and not if one was only added, since laboratories note their phone calls.

A lead was mended with it: times were compared to the minute, so a sample could strike out one that was taken seconds before. Seconds now count where both give them.

**Test.** `WhatAReportReplacesTest`.
