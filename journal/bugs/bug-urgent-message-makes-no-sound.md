# An urgent message made no sound on an open page

**Found by.** An independent check by a model, on real processes.

**How it showed.** At a shared PC there was only a banner, and likewise on any device while that conversation was in front.

**Cause.** The only sound was that of a notification, which a shared PC never shows.

**Fix.** The page has sounds of its own. An urgent message always makes one, and repeats it as its pushes do. Other news makes one where no notification would.

**Test.** `AlertsTest.anUrgentMessageSoundsWithNoNotificationThoughItsConversationIsInFront`.
