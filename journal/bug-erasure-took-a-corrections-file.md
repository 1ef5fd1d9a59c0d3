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
