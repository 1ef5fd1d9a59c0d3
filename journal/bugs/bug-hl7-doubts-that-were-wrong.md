# Doubts were stale, missing or needless

**Found by** a model that tried to break the fix. A doubt outlasted the report that settled it, and an unchanged value with a new time or note raised one. An addendum replaced its diagnosis, and a cancellation in ORC was ignored.

**Cause.** A message was corrected only if it gained doubts, values were compared with their times and notes, and neither status was known.

**Fix.** Each mark must match, only readings are compared, and both statuses count.

**Test.** `WhatAReportReplacesTest`.
