# After the upgrade, a correction struck out another sample's critical result

**Found by** an independent check by a model, on real processes. Release 0.5.0 had posted glucoses of 2.1 and 9.9. Correcting the second struck out both.

**Cause.** That release kept no result's time or specimen, and all its results of one code were taken for one thing.

**Fix.** An old result is in doubt, and not struck out, if the correction also fits one with another value. So are two old finals with one value, if the correction names a sample.

**Cost.** The one that was meant is only in doubt too, if it is old.

**Test.** `OldPostingsTest`, which failed first.
