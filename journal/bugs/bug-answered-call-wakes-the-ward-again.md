# An answered call woke the ward again

**Found by.** An independent check by a model, on real processes.

**How it showed.** A message was saved while the authority was down, and all acknowledged it. All were woken when its sender's device next ran.

**Cause.** The device sent its stored request before it had caught up, and the authority made the first pushes before it looked at any answer.

**Fix.** The authority spares whoever has answered all that a request calls them for, and opens no role's call that the same request ends. A device that starts with a stored request catches up first.

**Cost.** Such a request waits for up to 3 s. After that it goes anyway, since a needless push is better than a missed one.

**Test.** `WhoIsCalledTest.aCallThatWasAnsweredBeforeTheAuthorityHeardOfItWakesNobody`.
