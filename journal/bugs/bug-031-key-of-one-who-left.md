# Messages were unreadable if the key's only holder had left

**Found by.** A model that read the manual's limits. An independent check showed it on real processes.

**How it showed.** After the backup an admin changed the key, wrote and left. Her device handed the messages back, and nobody could read them.

**Cause.** Entries go back without their wraps. Members answer wishes for keys, but a former member hears none, and the relay took no wrap from her.

**Fix.** A device that hands back a founding, an epoch or an addition wraps its keys again for the members, if it made that entry or has left. That debt is stored before the entry goes. A closed shard takes wraps from former members. Having every member do so was rejected: a ward of 400 would store 400 copies.

**Test.** `HandBackTest.aKeyGoesBackThoughItsOnlyHolderHasLeft`.

**What is left.** A key whose only holder is revoked stays lost. That device may be a thief's, and nodes do not admit it.
In `LostKeyTest`, which checks that readers are told to ask the senders, the restore took every wrap, and no other device was online to be given the key. So no copy is left in a trusted hand.
Only devices that kept wraps meant for others would have one, and a revocation could then no longer delete its device's wraps.

What is left was [looked at again](../what-a-restore-cannot-mend.md), and has tests that are expected to fail.

**If a colleague was first.** Found by reading, while tracing [another wait](bug-wait-for-an-unused-key.md). A device without the key could hand back the entries first. The one who had left then saw nothing missing, and gave no key, so a saved order stayed locked.
Now a former member's device that made one of its last epochs, within 35 days of the restore, wraps its keys again anyway. That costs one set of wraps for each such ward.
`KeysAfterRestoreTest.aKeyGoesBackFromOneWhoHasLeftThoughAColleagueHandedBackItsEntry` was seen to fail. A former member who holds a key that a revoked device made still gives it only with entries.
