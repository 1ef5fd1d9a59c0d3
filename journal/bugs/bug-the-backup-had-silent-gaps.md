# The status called a backup with a gap complete

An independent check by a model moved the backup by a rolling restart, and got 2 of 11 messages back. Another restarted a follower during an outage of the bucket, and got 5 of 140.

A replica believed a colleague's position without asking which bucket that was in. A gap was counted only in memory. And "complete" meant that nobody had said otherwise, though the next search could be an hour away.

Now a replica believes only colleagues whose [marks](bug-a-bucket-had-no-identity.md) it finds in its own bucket. The verdict lapses whenever a replica restarts, fails or passes over entries, and the backup is searched again at once.
Looking up each piece that a colleague reports was rejected: a folder would be listed whole every two seconds.

During an upgrade from 0.5.0, both releases send the log. The test is `ContinuousBackupTest.whatTheStatusCallsWholeRestores…`, which moves, empties, swaps, robs and branches the bucket in a random order, and then restores it.
