# `outbox` hid changes of members

**Found by.** An independent check by a model, on real processes.

**How it showed.** In an outage `add` and `remove` were pending. `outbox --cancel` said that nothing was, and the mistaken addition landed. A removal expired with no word, and its subject read on.

**Cause.** `ConversationCore.unsent` listed only messages.

**Fix.** `unsentChanges()` lists all else that is queued, and `outbox` lists, cancels and clears both. A change that is refused late, or that lands although it was cancelled, leaves a notice, which every command and the page show.

**Test.** `OutboxIT.aPendingChangeOfMembersIsListedAndCanBeCancelled`, and `SetbacksTest.aRemovalThatExpiresIsListedAndLeavesANotice`.

**What was weighed, or went wrong.** Putting changes into `unsent()` would have broken programs that send each listed payload again.

**Cost.** `outbox` exits with 3 while a refused change has not been cleared.
