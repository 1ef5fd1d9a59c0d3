# The page said "not sent" of a message that then landed

**Found by** an independent check by a model, in Chromium.

**How it showed.** The tab that ran the device was stopped with `SIGSTOP`. A message typed in the tab in front was shown as "Not confirmed", but the list said "Not sent", and the page announced that it "was not sent". It landed when the first tab went on. *Discard* only hid it.

**Cause.** Only the bubble asked whether a send had gone unanswered. The list, the banner, the lock screen and the notification counted it with the refused ones.

Reading the code showed two more ways. The doubt ended once the device had kept the words as a draft, but a reply or a correction takes several steps, so that answer could overtake a send that then landed. And a send was never doubted if the page was still reconnecting when it began.

**Fix.** Every send without an answer is in doubt, and all those places say that it may not have been sent. *Discard* is offered once the device has answered. A device that keeps the words as a draft refuses any send of them that is under way.

**Cost.** While the device is not running, a message on which Send was pressed cannot be edited or discarded.

**Not covered.** The doubt is known only to the tab that sent. If *Send again* goes unanswered there, another tab goes on showing the earlier "Not sent". Tabs share drafts only through the device, so this needs a channel between them. It is a known issue.

**Tests.** `BrowserDeviceTest.aMessageThatAStoppedTabMayYetSendIsNotCalledUnsentAndCannotBeDiscarded`, `OutboxTest.oneThatNeverReachedTheDeviceIsCalledNotSentOnceTheDeviceSaysSo` and `DraftRoutesTest.aReplyThatThePageIsToldIsStillADraftDoesNotGoAfterwards`.
