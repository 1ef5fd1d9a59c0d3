# The status said "Healthy" while no file could be sent

**Found** by starting a cluster with a key that could only read. `up` succeeded, because it only tried a read, and `cluster status` said "Healthy", because it knew only of the backup's bucket.

**Fix.** For a new cluster, `up` also writes, lists and deletes. Each node reports the last failure of its files' bucket in an optional field, which the status prints. A failing node tries a write every 5 s, so that the line goes when the outage does.

**Test.** `ObjectStorageIT` tries such a key with `up`, and on one restarted node.

Also tried by hand against SeaweedFS, and found right: a wrong key, secret, bucket, port and scheme were each named. A file failed with a clear message in 4 to 5 s when the server was dead, 10 to 11 s when it was frozen, and 8 to 13 s when it was full. An urgent message was saved each time.
