# `pipe` gave an error for a send that then landed

**Found by.** An independent check by a model, on real processes.

**How it showed.** A bot called a role in an outage, was restarted, and repeated the request under its id. It got an `error`, sent anew, and the order was posted twice.

**Cause.** The role was looked up at the relay before the id was. A `found`, a cited index and a file that had gone could fail in the same way.

**Fix.** A known id is dealt with first, from the device's disk alone.

**Test.** `PipeIT.aRepeatInAnOutageGetsNoErrorThoughItNamesARoleAndItsFileHasGone`.

**Cost.** A repeat's citation is compared by index, and not by part.
