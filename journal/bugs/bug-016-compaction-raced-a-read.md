# Compaction could take an entry from under a reader

**Found by** a model, reading JRaft. It was never made to happen.

**Cause.** JRaft checks an index, releases its lock, and then reads the entry. If compaction has deleted the file by then, it stops the replica.

**Fix.** `LogAdapter` deletes the files a second after JRaft has let go of them.

**Test.** None shows the race, which lies inside JRaft. The tests that compact a log cover the delayed deletion.

**Cost.** A second more of log. A reader that stalls for longer than that still restarts its replica, which loses nothing.
