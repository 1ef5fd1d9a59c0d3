# A fast clock erased today's messages

**Found by.** An independent check by a model, on real processes.

**How it showed.** `erase --keep-days 30` on a computer that was 40 days fast ordered everything erased.

**Cause.** The cutoff came from that computer's clock alone.

**Fix.** The command asks the authority for the time, and goes by the earlier of the two.

**Test.** `OutboxIT.nothingIsErasedByThisComputersClockAlone`.

**What was weighed, or went wrong.** The device's corrected time was not enough: it learns that its clock is fast only some moments after it connects, or never if the authority is away.

**Cost.** `--keep-days` orders nothing while the authority is down.

**On nodes,** a leader whose clock was a month fast discarded files whose messages had yet to be saved. A draft's age now goes by the earlier of the leader's clock and the authority's last signed head (`DraftsTest.aDraftIsOldOnlyIfTheAuthoritysClockAgreesWithTheLeaders`). Nothing ages while the authority is down.

**On devices,** the two weeks before bodies are erased now go by the authority's signed time alone (`ErasingTest.aFastClockErasesNothingEarlyThoughTheAuthorityIsSilent`).
