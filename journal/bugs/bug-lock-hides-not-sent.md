# The lock screen hid "Not sent" and "No connection"

**Found by.** An independent check by a model, on real processes.

**How it showed.** An urgent message failed behind the lock, which said only "Chainmail is locked".

**Cause.** The lock screen counted only the calls to be acknowledged.

**Fix.** It also warns of an outage, an alarm, an unsent message and an unanswered call, with no name or title.

**Test.** `SignInScreensTest.anIdlePhoneLocksUntilAPasskeyOpensItAndStillSaysThatSomethingIsUrgent`, and `aLockedPhoneSaysThatItsOwnUrgentMessagesAreUnansweredOrUnsent`.
