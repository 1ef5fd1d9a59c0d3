# Devices waited for ever for a key that opened nothing

**Found by** a run under load with a restore. Ten devices went on waiting for a key to the earlier part, whose end had two unused epochs. That run's record was not at hand, so the cause below is the one that gives the same signs in the simulated network.

**Cause.** The restore took the wraps of the last epochs, and no device that is still admitted had their keys. A device waited for the key of every epoch that it knew of. It said so in its status, on which `read`, `export` and the page go, and asked again every 30 s.

**Fix.** In a restored part, a device waits only for a key under which it holds a message or a title (`NeededKeys`). It still wishes once for the others, and again if such a message is handed back, or while an earlier part lacks a key that they might pass on.

Forgetting those epochs would have been simpler. But an unused epoch of a successor may be the one that passes on an earlier part's keys, and read marks are sealed under the newest.

**What failed.** A hundred seeds of random removals, sends, kills and a revocation around a restore did not show it (nine of them ended in a mistake of the test). It takes a device that has the entries and not the keys, so that test was dropped for one that sets this up.

**Test.** `KeysAfterRestoreTest`, whose cases were all seen to fail. The run under load was not repeated.

**Cost.** While a restored part lacks a key, its entries are searched back to that epoch, once for each new head.
