# A title led into a conversation that had lost it

**Found by.** An independent check by a model, on real processes.

**How it showed.** "Bed 4" was renamed at discharge and a new "Bed 4" founded. A colleague's next `send "Bed 4"` was saved in the old one.

**Cause.** `ConversationFinder` skipped the catch-up for a conversation that the user had written in.

**Fix.** It catches that conversation up first, and looks the title up afresh if it has changed.

**Test.** `OutboxIT.aTitleDoesNotLeadIntoAConversationThatHasLostIt`.

**Cost.** One more round trip for a command that names a title. In an outage such a command waits for `--wait` before it queues.
