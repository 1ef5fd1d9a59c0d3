# A restore refused a call to a role, or started a second conversation

**Found by** an independent check by a model, on real processes.

**How it showed.** Between a restore and `cluster resume`, an urgent call to a role failed with "takes no new conversations", though the caller had one. After `resume`, if the holder's answer was missing for 15 s, the next call started a second conversation with the role.

**Cause.** A device passed over any conversation with the role that was stopped. That is right for a fork, or a relay that withholds entries. But one that a restore has closed goes on by itself.

**The same mistake.** `chatWith` passed over a chat whose shard waited for `resume`.

**Fix.** Both keep a conversation that waits for the operator. A role's is also kept once the restore is announced, whatever it lacks, unless it was continued by hand or its newest part has forked. Those two exceptions have no test.

**Test.** `OneConversationAfterRestoreTest`. All three cases failed before the fix.

**Cost.** Until `resume` such a call waits, as it does when sent by id, even if another shard is open.
