# A restore in mid-read looked like a stripped body

**Found by.** The simulation, with seed 6003160.

**How it showed.** A device met an erased message, and looked ahead for the order. A restore took the order meanwhile, and the device reported a broken link.

**Cause.** It accused the relay on two answers from either side of the restore.

**Fix.** In a closed shard it reads the entry again first, and accuses only if the body is still missing.

**Test.** `HandBackTest.aRestoreThatTakesAnOrderToEraseInMidReadRaisesNoAlarm`.

**A wrong guess.** Reading again in every shard let a relay strip a body once with no alarm, which `BrokenLinkTest` caught.
