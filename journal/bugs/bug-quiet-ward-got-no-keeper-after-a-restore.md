# A ward that was founded just before a restore got no records keeper

**Found by** an independent check by a model, in the record of a loaded run on real processes. Two wards were founded in the last second before a restore or a rollback, and nobody wrote there afterwards.
They had no keeper 73 s and 165 s after `cluster resume`, and got one only when a member opened them.

**Cause.** A device looks for a missing keeper when a ward's members change, when the ward is opened, and in a sweep after a new policy or departure. Members met these wards while their shard was closed and had no notice, when nothing can be done.
The notice itself made nobody look again. A keeper who was named between a restore and its notice was missed in the same way, in every quiet ward.

**Fix.** A restore notice starts that sweep too.

**Tests.** `KeeperAfterRestoreTest.itJoinsAWardThatWasFoundedJustBeforeTheRestore` and `itJoinsAQuietWardWhoseShardClosedBeforeItWasSeated`, both seen to fail first.

**Cost.** Each device goes through its conversations once more after a restore. As in any such sweep, it pauses for up to a minute before each ward that needs a change.
