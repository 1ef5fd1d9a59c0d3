# Signing out sent what it said that it discarded

**Found by.** An independent check by a model, on real processes.

**How it showed.** With no network, a user signed out of a shared PC and agreed to discard an order. The network returned half a second later, and the order was saved.

**Cause.** A stay waits up to 3 s for its outbox, at a lock and at a sign-out alike.

**Fix.** Signing out first cancels all that is unsent. If something had left and lands, readers are told that it was cancelled, provided that the PC hears of it in those 3 s.

**Test.** `CarryOverTest.whatIsDiscardedAtSigningOutDoesNotGo`.

**Cost.** None.
