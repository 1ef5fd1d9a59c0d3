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

**Not tried.** An order in a later part does not say how long the earlier one was, so a second restore that loses a kept correction again may still cost its file.

## Still open: an order from the successor

An independent check by a model found two more on real processes, at level 3 with a bucket. In both, the correction comes back and stands, but its file is `NOT_FOUND`.

- **One restore.** Only an offline device holds the correction. An admin erases the old part up to it, and the device then returns. `erase` says nothing, though her device knows that entries are missing.
- **Two restores.** The correction came back, and the erasure spared its file. A second restore loses the correction again, and a device that lacks it is the first to hand back the order. This is the case that was not tried above.

**Cause, from reading.** `LateOrders.isAheadOfItsPart` holds files back only for an order in the part itself. One from a successor does not say how long the part was, so `Eraser` takes the files at once, on the short chain. `coversAll` likewise takes an order that reaches the chain's end to mean that nothing follows, and has the part's whole folder released.

**Test.** `BucketFilesTest.itKeepsItThoughItComesBackAfter…` shows the first, and is expected to fail. The second has no test. In the test's first draft the device that uploaded the file also corrected it, and the file opened, probably because that device handed back its own copy.

**No fix was attempted.** These were considered.

| Design | What stands against it |
|---|---|
| The device refuses to erase while it knows of a gap | It mends only the first case. An entry that never returns would stop retention for good |
| Files wait until the chain is as long as the order's `before` | The correction lies at or after `before`. In the first case the chain is that long already |
| Files always wait after an order from a successor | Erased files would never leave a restored part |
| The order names the part's greatest known length, and files wait for that | It is a new field in a signed record. It misses a correction that neither the admin nor a witness heard of |
| A closed part serves an erased file to a later entry that cites it, until its objects are deleted | It covers both, but only until then, and only with a bucket. A release renames the object and queues its deletion, so that must be undone through the log, for a whole folder too, without racing the leader's deletion |

The last is the one to try first.
