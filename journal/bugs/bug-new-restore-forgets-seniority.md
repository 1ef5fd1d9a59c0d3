# After a restore the heir goes by the alphabet

**Found by.** An independent check by a model, on real processes.

**How it showed.** A ward's only admin left after a restore. The newest member became its admin, ahead of one who had served longer.

**Cause.** A successor seats everyone at entry 0, and the chain's rules break that tie by login.

**Not fixed.** The rules allow only the first three by that order, so a device could choose rightly only in the smallest wards. Another order is a change to the rules, and devices of earlier releases would call its heir a broken link. The heir is still a member, and can pass the rights on.

**Test.** `RulingAfterRestoreTest.theHeirIsStillWhoeverHasServedLongest`, which is expected to fail.

**Fixed at level 2.** A founding may list its seats by length of service, and the chain's state keeps that order. It does so only where the order differs from the alphabet's. Members check it against the old chain, or the founder could put herself first (`aFounderCannotPutHerselfAheadOfThoseWhoHaveServedLonger`). A modified founder can still leave the order out.

**Fixed at level 3,** after [a check of the argument](../arguments-that-were-checked.md). Devices always give the order, and the leader turns away a new founding under a notice that does not (`Sequencer`). `norByLeavingTheOrderOut` was expected to fail, and now passes.
A founding that was queued below level 3 would be turned away for ever, so its device gives it up and makes another (`OutdatedFoundingTest`).

**Cost.** Every such successor's state lists its members once more. Four tests that found a false successor by hand now claim an order, so that the shard still takes it.

**Left.** Below level 3, or with a lying relay, the order can still be left out.
