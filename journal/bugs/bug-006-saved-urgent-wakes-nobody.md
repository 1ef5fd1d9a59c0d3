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

## A correction that only keeps its urgency

**Found by.** The project's own review.

**How it showed.** A phone corrected a message without knowing that the desk had made it urgent, and lost its signal before the receipt. Nobody was woken for the correction.

**Cause.** Arming went by the payload's flag.

**Fix.** Each time that such a correction is due to leave, the device first catches up, and arms it if any version is urgent. A refusal, or a save that calls nobody, disarms it.
An urgent version that lands while the correction is on the wire is not seen, but its own waking comes in those same seconds.

**What was weighed.** Arming every correction would hold each one for the authority, and call a role's backup for what was never urgent.

**What went wrong.** It first waited until the device was level, which in a busy ward may be never. An independent check by a model saw corrections take 1.9 s there. It now waits only for the entries that it knew of
(`UrgentSendTest.aCorrectionIsRepeatedThoughItsDeviceIsAlwaysJustBehindABusyWard`, which failed first).

**Tests.** In `UrgentSendTest`, `suchACorrectionIsArmedToo` and `aCorrectionThatWasSealedBeforeTheUrgentVersionIsArmedWhenItsDeviceReturns`. Both failed first.

**Cost.** A correction that is not urgent waits for a sync that is under way, and reads the entries since it was written. Other messages are not affected.
