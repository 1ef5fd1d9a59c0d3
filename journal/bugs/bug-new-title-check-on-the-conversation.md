# The check of a title missed some sends, and refused others

**Found by.** An independent check by a model, on real processes, after [the first fix](bug-101-stale-title.md).

**How it showed.** In three ways. `send "Bed 4"` was saved in the renamed conversation if a long backlog followed the rename. It was also saved there if the outage ended with a restore. And a command by title that queued nothing caused a later message, sent by id, to be refused.

**Cause.** The check was a note on the conversation, of the last rename that the device knew when the command gave up waiting. That could already be the new one. The note did not move to a successor, and it applied to whatever was queued next.

**Fix.** Each send carries the title that it was addressed to, in a note under its own id. The command gives it through `Conversation.requiringTitle`. Whichever part is about to seal the send first catches up, and compares the titles. It waits if it lacks the key to the title.

**Test.** `AddressedByTitleTest`. It uses the new call, so it was not run on the old code.

**Cost.** One cached note is read for each send. A send that is queued by title before the device has caught up leaves a small note, which is never deleted. Lines that `send TITLE -` reads after such a start are refused once the conversation is renamed.
