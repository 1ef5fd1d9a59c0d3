# An altered object showed only when someone opened it

**Found by** a model that read the search for lost objects. By then, the hospital's own copies of the share might have expired.

**Cause.** The search only listed names.

**Fix.** A second search in `ObjectAudit` reads each cited object, and checks its digest.

**Cost.** Up to 1 MiB a second of reads for each shard. A round is followed by a rest twenty times as long, up to a day. A new leader starts the round again.

**Test.** `BucketFilesTest.anAlteredObjectIsReported…`.
