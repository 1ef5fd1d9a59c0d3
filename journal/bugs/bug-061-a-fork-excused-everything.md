# A simulated fork switched off most of the checker

**Found by** a model that read the checker.

**How it showed.** One run in eight has a fork. Such a run was held to four rules of nineteen, in every conversation and from its start. A lost message, a double send or a leak in it would have passed.

**Cause.** `Promise.appliesTo` asked only whether the record had a fork.

**Fix.** The simulation records when a device first writes to the relay's copy of a conversation. `Forks` gives each rule the record without what that earned. Rules on history lose only what the devices on the copy were told there afterwards.
Rules on alarms, waits and final views lose that conversation from then on, since it freezes.

**Test.** `PromiseTest.aForkExcuses…` and `aForkDoesNotExcuse…`.

**Wrong guess.** That devices on the original would agree on a forked conversation's title and unconfirmed members. Two seeds of 200 showed otherwise, so those are excused there. We take the reason to be that a frozen chain takes no claims on a cut-off.

**Left.** A key that reaches an outsider is excused in a forked conversation, because the record does not say who was added on the copy.

**Cost.** None to the product.
