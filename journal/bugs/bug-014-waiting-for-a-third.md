# Two replicas wait for a dead third

**Found by** reading the manual's limits, and shown on real processes. There are three cases, with replicas A, B and C.

## An old disk brings an old pledge: fixed

B's disk was copied while it shunned C, and was put back while A was dead. B then shunned both. But one of three shuns one voter at a time, so if C serves and holds B's pledge, the older one was taken back (`PledgeRule.notTakenBack`).

**Tests.** `SilentReplicaTest.anOldDiskThatShunsTheOnlyOtherSurvivorServesWithIt`, and the model in `PledgeRuleTest`. With any two disks falling back in turn it has 5,887,968 states, all safe. One old disk and a restart did not finish in the time given. Five replicas still wait. **Cost.** None.

## All three crash, and A stays down: waiting is the only right answer

In one world B and C return with their own disks. In another, C had lagged, A and B had saved a message, and B returns with a copy from before that. B and C hold the same bytes in both, and only A has the message.
To serve in the first is to reuse an index in the second, after one old disk, which the guarantees forbid.

A witness cannot stand in for A, although receipts now wait for one. Chat goes on without it, so A and B may have saved the message while cut off from it, and it then says the same in both worlds.
The shard says whom it waits for, and `cluster abandon` is the operator's word that A will not tell.

## A cut moves from A to C: one of two cases must wait

While A was cut off, B pledged to C to shun it, so that B can restart without A. If A and B could go on without telling C, then C would later answer for A, and lack what they had saved. The model finds that loss (`aPledgeCannotBeTakenBackWithoutItsHolder`).
Without pledges every restart beside a dead node waits, which is far more common. A pledge that lapses by the clock would serve both, and make safety rest on clocks. [The options](../second-restart.md#what-cannot-be-had) are weighed there.

## Later

With a panel of witnesses, [two can go on after all three crash](../dead-third.md), if the witnesses did not. That could lose a message, and was removed.
