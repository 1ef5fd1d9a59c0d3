# An urgent message was saved and woke nobody

**Found by.** The project's own review, which called it inherent. An independent check by a model showed it on real processes.

**How it showed.** The sender's phone lost its signal after the message had left, and before the receipt came.

**Cause.** Only the sender can ask for a push, and it asked only once it had the receipt.

**Fix.** Before an urgent message leaves, the device arms a waking at the authority (`Arming`, `ArmedWakings`). It fires 15 s after the
last attempt to send, unless the device has by then said that the send was saved or refused.

**Wrong guess.** Putting the waking off for as long as the sender runs. A sender that has lost only the relay would then put it off for ever.

**Tests.** `UrgentSendTest`, `WakingTest`.

**Cost.** An urgent message waits for one exchange with the authority, a second at most. A waking can be needless. The authority
also hears of urgent messages that never land. `Wake` has new fields.
