# Against frequent removals, a distant device saved nothing

**Found by** an independent check by a model, which traced the change of members that [never finished](../rekeying-under-churn.md) in `hot-churn.json`. With four removals a second by
others, an admin 200 ms away had neither a removal nor a message saved in 60 s.

**Cause.** A removal closes the epoch, which voids every run on its way. Getting in takes two round trips, so a device for which that is longer than the gap between removals never does.

**Fix.** The leader keeps the devices that are trying in order of age (`Seniority`). A removal waits for an older one that has tried for a second and been voided twice. Each such device
can hold removals once, for 2 s and eight round trips, and 8 s at most. The earlier attempt held every removal, and so made ordinary messages slower. This one does nothing until somebody starves.

**What failed on the way.**

- A device 700 ms away still starved, because its turn is a rare one and the hold ran out first. A device that removals wait for now needs no rare turn.
- In a small ward the leader never saw a distant writer at all. Wraps were pushed only in large wards, so it was always fetching a key that was closed on arrival. A removal's wraps are now always pushed.

**Test.** `RivalRemovalsTest`, with real devices and relays in simulated time, from 120 to 900 ms away.

**Cost.** A removal can wait up to 8 s, also for a member who only feigns distance, if two others have just landed. Each run that loses a race costs the leader one more entry in a map.
