# A title led into a conversation that had lost it

**Found by.** An independent check by a model, on real processes.

**How it showed.** "Bed 4" was renamed at discharge and a new "Bed 4" founded. A colleague's next `send "Bed 4"` was saved in the old one.

**Cause.** `ConversationFinder` skipped the catch-up for a conversation that the user had written in.

**Fix.** It catches that conversation up first, and looks the title up afresh if it has changed. If that takes over 5 s, the send is queued under a `TitleCheck`: it waits until the device has caught up, and is refused if the conversation was renamed. That check was [later moved onto each send](bug-new-title-check-on-the-conversation.md).

**Test.** `OutboxIT.aTitleDoesNotLeadIntoAConversationThatHasLostIt`, and `SetbacksTest.aSendThatWentByTitleInAnOutageGoesOnlyIfTheTitleStands`.

**Cost.** One more round trip for a command that names a title. In an outage it queues up to 5 s later, and a new title also refuses what was queued there by id. There is a new `Refusal`, `RENAMED`.
