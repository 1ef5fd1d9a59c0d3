# A stale pledge on one old disk closed a shard

**Found by** a model, from reading, and then shown on nodes in one process.

**How it showed.** A and C saved a message while B was cut off. A fell silent, and C restarted on an old disk, which held a pledge of B's to shun A that B had long taken back. B closed the shard, though A had everything.

**Cause.** B took C's word for A's. That is enough to keep B's own promises, which is all that a pledge is for. But B also compared the two logs with the witnesses, and took their lack for everybody's.

**Fix.** A replica closes a shard on the witnesses' word only if it shuns, by its own record, each voter that is silent and has not been abandoned (`Readmission`).

**Tests.** `RolledBackTest.aPledgeOnOneOldDiskClosesNothingWhileTheIntactReplicaIsSilent`, seen to fail both with and without a restart of B, and `thatShardClosesOnceTheSilentReplicaIsGivenUp`.

**Cost.** None was found. C waited for A in either case.

**Left.** If B and C both have disks from when they shunned A, they close the shard without it. They cannot tell that from A's having stayed dead.
`TwoOldDisksTest` shows it on real processes, and is expected to fail. To wait for A would mend it, but a shard that was rolled back beside a dead node could then not be read until an operator abandoned that node. That was not tried.
