# With the witness down, a removal held up `pipe` and the seating example

**Found by.** An independent check by a model, on real processes.

**How it showed.** The second of two removals got a false "the relay did not answer", and that member read the next message. `seat_wards.py` never ended.

**Cause.** Since a removal settles only once the witness keeps it, both waited for what could not come.

**Fix.** `pipe` waits only until the earlier change is in force. `seat_wards.py` gives removals a minute's silence, then seats the rest and exits with 1.

**Tests.** `PipeIT.aRemovalThatWaitsForTheWitnessHoldsUpNoLaterRequest`, and `ExampleBotsTest.seatingGoesOnPastARemovalThatHasNoOutcome`.

**Cost.** None.
