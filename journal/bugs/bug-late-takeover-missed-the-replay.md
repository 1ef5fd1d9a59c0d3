# Devices that were taken over just after an election missed its replay

**Found by** `LostNodeTest` in the simulation, once other changes had shifted its timing.

**How it showed.** A leader and a gateway died together. The last message reached that gateway's devices only with their next sync.

**Cause.** Their new gateway asked the new leader for a replay, and took them over an instant later. Only the opposite order was handled.

**Fix.** A takeover within 2 s of that request has it repeated, once.

**Cost.** Such a failover replays twice. That was not measured under load.

**Test.** `LostNodeTest.soDoThoseWhoseLeaderDiedWithIt`.
