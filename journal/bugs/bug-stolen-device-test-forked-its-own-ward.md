# `StolenDeviceTest` forked its own ward

**Found by.** The last full run of 0.5.0, in which `theIntruderCannotVouchForHerselfOrSupplyTheKey` timed out.

**Cause.** The test's, not the product's. It read the chain, added the intruder's entries, and put that in the chain's place. Bob answers a theft with two entries, a revocation and then an epoch,
and the test waited only for the first. If the epoch landed between the reading and the replacing, the test took a saved entry away, and Bob rightly showed a fork.

**Reproduced.** In 60 runs, a quarter of them with a pause of up to 4 s between the two steps, 8 failed, 3 of them with no pause. Bob was forked in all 8. In 7 his epoch was seen to land between the steps.

**Fix.** `LyingRelay.extend` reads and extends in one step. Seven other classes that add to a live chain now use it too. No limit or assertion changed.
