# A cancelled send went out after a restore and a rollback

**Found by.** A model that read the code and the manual's limits.

**How it showed.** A send that waited in a restored conversation was cancelled and called refused. The device's disk was rolled back, and it went out.

**Cause.** The old chain takes no void, so the send was refused with nothing on any chain.

**Fix.** It moves to the successor, still stopped, and is refused once its void lands there. A rolled-back device finds that void, and does not send it. If no successor comes, it is refused when it expires, after which a rolled-back device does not send it either.

**Test.** `RolledBackOutboxTest.aSendThatWasCalledCancelledDoesNotGo`.

**Cost.** Cancelling such a send can found the successor. A founding that is cancelled before it leaves is still refused at once, so a rollback can revive it.

**Why the founding is not fixed.** The rolled-back disk is, bit for bit, one that lost power before the cancellation, and that device must send. So a founding could only stop being refusable at all.
Someone who is offline, and has named the wrong people or title, could then no longer take it back, and creating a conversation would never time out. That harm comes in plain use, and this one only after a rollback.

Two fixes were built for 0.5.0, and dropped.

| Tried | Result |
|---|---|
| Keep a cancelled founding pending until it expires, and send none that has expired | 7 seeds of `SimulationTest` broke the promise that every send ends promptly. That wait would come in plain use |
| A store that knows itself to be a copy holds its foundings back, and asks the relay whether they landed | The test passes. But with no void, the copy can only call the fate unknown, which the checker allows only after a restore, an erasure or a lie. A refusal would rest on the relay's word, and the original may still send it |

A void would need a place outside the device and the chain, such as the witness.
`RolledBackFoundingTest` is expected to fail.
