# A damaged table ended every node that copied it

**Found by** an independent check by a model. One bit was flipped in the leader's table of conversations. A healthy node that fetched its snapshot ended at every start, and so did the leader at its next.

**Cause.** Nothing read the table's log between starts, the snapshot vouched for it, and a snapshot that did not load counted as a failing disk, which stops the node.

**Fix.** [Snapshots are checked](bug-082-snapshots-copied-damage.md) by their records' own checksums, the table's included. One that still does not load is damage, which costs that replica alone.

**Test.** `ChainStoreTest.aSnapshotOfAFileWithAFlippedBitFailsItsCheck`, for the table's file.

**Cost.** None beyond that check.
