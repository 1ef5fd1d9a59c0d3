# A restarted witness was ready, and then not

**Cause.** While it catches up, the other owners stand in for it. Once it is level it takes its partitions back over new links, and it called itself unready while those were being dialled. In the simulation that came 0.6 to 1.1 s after `/ready` first passed.

**Fix.** A link is made only to an owner that has just said that it is ready. So it counts as a way there until its first dial has failed.

**Test.** `TwoOwnersTest.noneStopsBeingReadyOnceOneHasRestarted` looks at all three witnesses every 10 ms for 40 s. Its six cases failed before the fix.
