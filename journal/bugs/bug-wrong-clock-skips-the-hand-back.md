# A device with a wrong clock does not wait for a hand-back

**Found by** an independent check by a model, on real processes. It is open.

**How it shows.** Just after a restore's notice, a device whose clock is 60 s fast, or 20 s slow, continues the ward at once. A lost message that is handed back seconds later comes after its new one. Both are marked, and nothing is lost.

**Cause.** `OldChainExaminer.awaitHandBack` takes the notice's age from the authority's date and the device's clock. `hasGoneOn` and `ActiveConversation.mayALaterPartLackASeat` do the same.

| Reasoned, and not built | Why not |
|---|---|
| Use the device's corrected time | It ignores errors under a minute, and asks the authority only from two |
| Wait 15 s from when this process first saw the notice | Each command is a process, and `send` gives up after 15 s, so commands alone would never continue a ward |
| Store when the device first saw it | A new stored format |

**Test.** `SendingAfterRestoreTest.soDoesOneWhoseClockIsHalfAMinuteFast`, which is expected to fail.
