# A restore in mid-read raised an alarm if the gateway had not yet said that the shard was closed

**Found by.** The simulation.

**How it showed.** A device met an erased message, and read on to find the order. A restore took that order meanwhile, and the device reported a missing body.

**Cause.** It read the message again before accusing, but only in a shard that it knew to be closed.

**Fix.** It also does so when the chain has become shorter than it was when the search began.

**Test.** `HandBackTest.aRestoreThatTakesAnOrderToEraseInMidReadRaisesNoAlarm`.

**Cost.** One more read, in that case alone.
