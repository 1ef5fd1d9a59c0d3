# A node whose log was not being read stopped its shard

**Found by** an independent check by a model, on real processes. It looked settled, and the next restart of another node left the shard without a leader.

**Cause.** Every thread wrote its own lines to standard error, the one network thread among them.

**Fix.** `QueuedLog` takes the place of standard error in all three servers. One thread writes it out, 4 MiB can wait, and the rest is dropped and counted.

**Test.** `QueuedLogTest`.

**Cost.** A kill can lose the last lines of the log.
