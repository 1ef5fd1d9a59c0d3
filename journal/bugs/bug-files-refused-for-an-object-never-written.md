# Files were refused for good, for an object that was never written

**Found by** the simulation, at seed 13001887, where a bucket was down as it came into use.

**Cause.** The nodes' log named an object that the bucket lacked. By reading, a chunk's name was logged, its write failed, and the device then sent it to the replicas. The shard named that as its last saved object, so nodes took the bucket for an older copy, and could not move the chunk there either.

**Fix.** A chunk that the replicas still hold is not looked for in the bucket. With that alone, the seed passed.

**Test.** `StoredObjectsTest.aChunkThatWentToTheReplicas…`.
