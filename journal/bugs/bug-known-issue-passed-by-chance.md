# A test that is expected to fail passed by chance

**Found by** CI, which refused release 0.6.0 for it.

**How it showed.** `ResumedMemoryTest.norIfTheyAllCrashBeforeTheyHaveMissedTheWitnesses` expects a closed shard to serve an order that had no receipt. The order was not served, so the test passed, which breaks the build. On repeating, that was so in 4 runs of 12.

**A wrong first guess** was that another entry had been committed first, so that the leader took no more. But with the order seen in all three logs, it was still cut off in 6 runs of 32.

**Cause.** The test's. A shard that is closed behind a later term keeps only what a witness has heard of, or a machine has applied, and machines are synced four times a second. The test killed the nodes as soon as they had missed the witnesses, at times before that sync. The product then did right.

**Fix.** The test stops the nodes, which syncs their machines, and as before removes the note that a crash would have prevented. It has a cluster of its own. Its assertions are the same.

**Shown by** 48 runs of 48 that served the order, at a load of about 80 on 32 cores. Half of them waited up to 1.5 s before the send.
