# Two tests that failed once on a busy machine

**Found by** a full run of the suite at a load of 140.

## `LeaderLossTest.withoutDeduplication…`

**How it showed.** Its first send was never saved. Every device had reported a broken link at index 1, before anything but the founding had been sent.

**Cause, inferred.** The test switches deduplication off. Its founding took 3.7 s, so it was probably sent again, and landed twice.

**Fix.** The sabotage spares a device's first entry. The retry that the test is about still lands twice, and the checker must still say so.

## `ContinuousBackupTest.whatTheStatusCallsWhole…`, seed 3

**How it showed.** After the backup had been moved to another bucket, node by node, the status said for 90 s that it held two histories. It held one, so that errs on the side of caution.

**Traced later.** The bucket was not kept, and 24 repeats of those steps passed. Slow writes brought it back: [the shard's own past was called a second history](bug-a-shards-own-past-was-called-a-second-history.md).
