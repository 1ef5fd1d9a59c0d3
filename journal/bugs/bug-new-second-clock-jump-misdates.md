# A message just after a second jump of the clock is misdated

**Found by** an independent check by a model, on real processes.

**How it shows.** A running device that has once asked the authority for the time has its clock set an hour fast. Its next message is dated an hour ahead, though the authority is up.

**Cause, by reading.** A message waits only for the first answer since the device started (`AuthorityClock.awaitsFirstAnswer`).

**Fix.** It waits again after each jump.

**Cost.** Waking from sleep looks like a jump, so a send can then wait 2 s for an authority that is down.

**Test.** `ClockJumpsTest.soIsItIfThatHasHappenedBefore`.
