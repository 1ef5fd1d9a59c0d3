# A cancelled send went out after a restore and a rollback

**Found by.** A model that read the code and the manual's limits.

**How it showed.** A send that waited in a restored conversation was cancelled and called refused. The device's disk was rolled back, and it went out.

**Cause.** The old chain takes no void, so the send was refused with nothing on any chain.

**Fix.** It moves to the successor, still stopped, and is refused once its void lands there. A rolled-back device finds that void, and does not send it. If no successor comes, it is refused when it expires, after which a rolled-back device does not send it either.

**Test.** `RolledBackOutboxTest.aSendThatWasCalledCancelledDoesNotGo`.

**Cost.** Cancelling such a send can found the successor. A founding that is cancelled before it leaves is still refused at once, so a rollback can revive it.

**Why the founding is not fixed.** The rolled-back disk is, bit for bit, one that lost power before the cancellation, and that device must send. So a founding could only stop being refusable at all.
Someone who is offline, and has named the wrong people or title, could then no longer take it back, and creating a conversation would never time out. That harm comes in plain use, and this one only after a rollback.
`RolledBackFoundingTest` is expected to fail.
