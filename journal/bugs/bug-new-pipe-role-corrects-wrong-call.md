# After a restore, a program's correction withdrew another call

**Found by.** An independent check by a model, on real processes.

**How it showed.** A `pipe` called a `role` (#1), and after a restore called about another bed (#1 again). `correct: 1` withdrew the second call.
Also, `status` and `acknowledge` with a `role` started an empty conversation.

**Cause.** For every request, a role stood for the newest part of the conversation with it, which was started if there was none.

**Fix.** A role stands for all the parts, as it does for the commands, so an index that several have is refused. That covers `reply`, `correct`, `index` and `from`.
Such a `seen` counts for nothing, since refusing it would hold up a call. Only a message that cites no other starts a conversation, and a `follow` waits for one.

**Tests.** `RestoreIT`, and `SeatingIT.onlyANewMessageStartsAProgramsConversationWithARole`.

**Cost.** After a restore, a program must name the part for an index that both have.
