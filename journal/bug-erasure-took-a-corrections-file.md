# An erasure took the file of a correction that had been handed back

Found by an independent check by a model. The backup had a file's message, and devices handed back its correction, which keeps the file. Erasing the first destroyed the file, because entries came back without their citations.

At level 3, a device now cites the files of the corrections that it hands back. Keeping every file of a part that has had entries back was rejected, since it would put off each erasure there.
Nor does it cite a file that was first sent after the backup. That stays until its whole part is erased, which is safe whoever hands back a later correction.

A device without the key could still be the first to hand the correction back, and cited nothing. It now says that it cannot tell, and the relay takes those entries to cite every file in the part. That puts off the erasure of those files' ciphertext until an order covers the entries too.

The tests are `BucketFilesTest.aCorrectionThatWasHandedBack…` and `itKeepsItThough…`.
