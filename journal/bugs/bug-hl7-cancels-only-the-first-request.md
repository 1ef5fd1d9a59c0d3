# An ORC cancelled only the first of its requests

**Found by** an independent check by a model, on real processes. The calcium of a second OBR under that number stood unmarked.

**Cause.** An ORC belonged to one OBR.

**Fix.** A cancellation also covers each OBR of its number that has no ORC, and empty ones without a number that follow it. One with both a status and results speaks for itself, so that a valid result is not headed "CANCELLED".

**Test.** `DoubtByDefaultTest.oneCancellationCoversEveryRequestOfItsNumber`, which failed first.
