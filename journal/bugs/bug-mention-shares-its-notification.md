# An ordinary message replaced the notification of a mention

**Found by.** An independent check by a model, on real processes.

**How it showed.** A mention after an ordinary message did not sound, and the next ordinary one took its place.

**Cause.** Both had one tag.

**Fix.** A mention has its own.

**Test.** `AlertsTest.anOrdinaryMessageDoesNotTakeTheNotificationOfAMentionAway`.
