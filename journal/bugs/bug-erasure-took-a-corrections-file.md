# An erasure took the file of a correction that had been handed back

Found by an independent check by a model. The backup had a file's message, and devices handed back its correction, which keeps the file. Erasing the first destroyed the file, because entries came back without their citations.

At level 3, a device now cites the files of the corrections that it hands back. Keeping every file of a part that has had entries back was rejected, since it would put off each erasure there.
Nor does it cite a file that was first sent after the backup. That stays until its whole part is erased, which is safe whoever hands back a later correction.

A device without the key could still be the first to hand the correction back, and cited nothing. It now says that it cannot tell, and the relay takes those entries to cite every file in the part. That puts off the erasure of those files' ciphertext until an order covers the entries too.

The tests are `BucketFilesTest.aCorrectionThatWasHandedBack…` and `itKeepsItThough…`.

## Two more ways

An independent check by a model found both on real processes, at level 3.

| The correction came back | Cause | Fix | Test |
|---|---|---|---|
| From a replica that was set aside | Only devices cited files | `Remnant` gives each citation of a file that the shard already has, at its own index. If its citations are damaged, it cites every file | `RemnantTest.aFileThatALostCorrectionKeeps…` |
| After a witness had given back the order to erase | The shard erased at once what only the first version cited | Bodies go at once. Files wait until every entry before the order is back | `BucketFilesTest.itKeepsItThoughTheOrder…` |

**Cost.** If those entries never come back, the erased files' ciphertext stays until the part is erased from a later one.

## An order from the successor

An independent check by a model found two more on real processes, at level 3 with a bucket. In both, the correction came back and stood, but its file was `NOT_FOUND`.

- **One restore.** Only an offline device held the correction. An admin erased the old part up to it, and the device then returned.
- **Two restores.** The correction came back, and the erasure spared its file. A second restore lost the correction again, and a device that lacked it was the first to hand back the order.

**Cause.** An order from a successor does not say how long the part was, so `Eraser` takes the files at once, on the short chain.

**Fix.** A released object stays in the bucket for `backup_keep_days`. If an entry that cites it has come back by then, the leader serves it under its old name, and passes over its deletion (`LateOrders.mayHaveTakenTooSoon`).
Nothing is undone in the log. The same goes for uncited uploads, once the order turns out not to cover the whole part. A replica that was set aside now cites erased files too.

**Tests.** `BucketFilesTest.itKeepsItThoughItComesBackAfterAnOrder…` and `…ASecondRestoreLosesItAgain`, each seen to fail first. Uncited uploads and the replica have no test of their own.
Twice a draft passed without the fix, because a device handed back its own copy of the file.

**Cost.** The search for lost objects passes over such a file. When a later order covers the correction, the days are counted from the first order, so the object may go at once.
It does not help if a device without the key brings the correction: [that was tried](bug-keyless-device-undid-an-erasure.md).

**Left.** With no bucket, or after those days, the bytes are gone (`itKeepsItThoughItComesBackOnceNoBackupNeedsTheFile`, expected to fail). These were weighed for that, and not built.

| Design | What stands against it |
|---|---|
| The device refuses to erase while it knows of a gap | It mends only the first case. An entry that never returns would stop retention for good |
| Files wait until the chain is as long as the order's `before` | The correction lies at or after `before`. In the first case the chain is that long already |
| Files always wait after an order from a successor | Erased files would never leave a restored part |
| The order names the part's greatest known length, and files wait for that | It is a new field in a signed record. It misses a correction that neither the admin nor a witness heard of |
| Replicas keep their own copies for those days too | They erase without the log, and store no time for it |
