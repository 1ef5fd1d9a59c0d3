# Someone who was added to an open call was never woken

**Found by.** An independent check by a model, on real processes.

**How it showed.** The newcomer owed an answer, and got no push or page. The sender saw "not reached yet".

**Cause.** The authority was told whom to call once, at the receipt. Readers worked out who owed an answer by other code, so the two drifted apart at every event that nobody had thought to report.

**Fix.** `Annotations.callOf` gives a call's whole state, for both. `OpenCalls` has the sender's devices state it after each change and now and then, and any device after it adds someone. Each statement says how far its device had read, so the order in which they come does not matter.

**Not taken.** Letting any member replace or reopen a call. The authority cannot tell who is a member, so anyone could then end a call or use up its sender's share. Others can only add people, or withdraw themselves.
One kind of note for calls and summonses: a host of 0.5.0 that led during an upgrade would have dropped the calls on roles.

**What failed.** At first every repeat worked the state out anew, which asks the relay who holds the role. The simulation's rule that an idle device falls silent caught that. An unchanged statement is now reused.

**Cost.** A device with an unanswered call asks the authority every 30 s, slowing to every five minutes. The authority keeps a call until its sender ends it, or for 12 hours.

**Test.** `WhoIsCalledTest`: `aNewcomerIsWokenThoughTheSenderIsOffline`, and the seeded `thoseWhoAreWokenAreExactlyThoseWhoOweAnAnswer`. The simulation now runs the real code for backups too.
