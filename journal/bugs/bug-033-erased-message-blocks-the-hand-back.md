# One erased message blocked the hand-back of all later ones

**Found by.** A model that reviewed erasure on devices.

**How it showed.** A device that lacked one erased body could hand back nothing after it.

**Cause.** The relay took no entry without its body. Simply taking one would let any member strip a message, and readers would see a broken link until the order itself had come back.

**Fix.** The device first proves the order: the entry under a receipt, the appointments that made its author an admin, any lifting of a hold, and the restore's notice. That is the proof that a successor's order already had, with no founding. The shard then takes the messages that it covers without bodies, and gives readers the proof.

**Test.** `HandBackTest.messagesGoBackPastOneThatEveryDeviceHasErased`.

**Cost.** A new form of that proof.
