# Empty witnesses did not wait for one that had left the list

**Found by** the project's own tests, and kept as a known issue when [the wait](bug-delisted-witness-is-not-awaited.md) was built.

**How it showed.** The only holder of a removal was taken off the list, and the other owners then lost their disks. They vouched for the ward without it, so a restore undid the removal.

**Cause.** Only their disks knew the earlier list.

**Fix.** The directory already names every witness that is certified. A partition that no surviving disk can fill now awaits each of those that is not listed. Revoking a certificate is the operator's word that its witness has handed over, so no new record is needed.

**Cost.** After such a loss, restored wards also wait for a witness that was scrapped or kept spare and never revoked. `/ready` names it, and an empty one under its name ends the wait.

**Left.** A witness that is revoked before it has handed over is forgotten with those disks, and so is one on a list without names.

**Test.** `TwoOwnersTest.theWaitOutlastsTheLossOfAllThoseDisksAtOnce`.
