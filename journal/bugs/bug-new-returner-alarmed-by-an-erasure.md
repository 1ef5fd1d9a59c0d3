# Someone who returned after a restore got a false alarm over an erasure

**Found by** the simulation (seed 7005584).

**How it showed.** She was removed, older messages were erased, the relay was restored, and she was added to the successor. Her new device reported a missing body in the old part.

**Cause.** It knew that she may read all of that part, but had not yet shown her seat to the old shard. That served nothing past her removal, so the order to erase was out of sight.

**Fix.** While what the shard serves ends before the entry that the successor cites, she counts as the former member that the shard takes her for.

**Test.** `AddedAfterRestoreTest.oneWhoReturnsRaisesNoAlarmOverAnErasureThatFollowedHerRemoval`. It failed first only in its third form, once the device met the successor before any of the old part.

**Cost.** A lying relay can leave out bodies from before her removal with no alarm on that device, as it could for any former member. They show as unreadable.
