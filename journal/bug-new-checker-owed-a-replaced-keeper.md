# The checker owed history to a replaced records keeper

**Found by** the simulation (seeds 193, 7000502 and 7001622), each time as a member who lacked messages.

**Cause.** The checker was wrong. A restore closed a part that seated a keeper, and the authority named another. Nothing can be removed from a closed part, so the checker took her for a member,
who is owed every message. Devices rightly give a replaced keeper [no key](../docs/records.md#limits), and in an open part she would have been removed, and owed nothing.

**Fix.** The record names a chain's keeper if the authority has replaced them. If that chain is closed and they have no seat of their own, they are owed nothing there.

**Test.** `PromiseTest.aReplacedKeeperIsOwedNothingOnlyWhereARestoreKeepsThemListed`.

**Cost.** None to the product. Her device goes on listing that part, with any message whose key it lacks as waiting.
