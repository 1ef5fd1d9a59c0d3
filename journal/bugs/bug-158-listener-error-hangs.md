# An `Error` in a listener hung the device

**Found by.** An independent check by a model, on real processes.

**How it showed.** After one `AssertionError` nothing was sent, and `await` never returned.

**Cause.** `Steps.runEffects` caught only `RuntimeException`, and stayed marked as running.

**Fix.** It reports an `Error` as it does an exception, and goes on.

**Test.** `FailingListenerTest.anErrorInAListenerIsReportedAndStopsNothing`.

**Cost.** None.
