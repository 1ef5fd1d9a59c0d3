# A witness that left the list was not awaited

**Found by** the simulation, once (seed 710711 at `72bb4edb9`).

**What happened.** A witness confirmed a removal while it was cut off from the other owner, and was then taken off the list. A restore lost the removal.
Both listed owners answered without it, so devices took the answer as whole. They gave no warning and stopped asking, and the removed member read on.

**Cause.** An owner waited only for the other owner under the present list.

**A first fix only warned,** and for an hour: nothing tells a dead witness from one that is cut off, and we did not want restored wards to wait for a dead one. The removed member still read on.

**Fix.** Each witness stores which partitions the others own (`AwaitedHandovers`). When a new list takes any from one, the owners vouch for none of their removals until it has been heard out under that list.
So a restored ward waits, and `/ready` says for whom. Only the operator knows that a disk is lost, and says so by starting an empty witness under its name.
A new disk inherits the wait from whoever fills it, and a witness confirms no change in what it no longer owns. **Test:** `TwoOwnersTest`.

**Not chosen:** calling a removal done only once two witnesses hold it. That adds a crossing between sites to every removal, and does nothing for a list of two.

**A list of bare addresses** names nobody, so nobody was awaited. Each witness now learns from the feeds which certificate holds each position, and stores that name. When the addresses change, it waits for every such name until that witness has been heard out under the new list.
One that is off such a list cannot follow it, so `/ready` asks for a list with names. `oneThatIsTakenOffAListOfAddressesIsAwaitedToo` failed before this. Witnesses that were certified under one name cannot be told apart.

**If every disk that knew the earlier list is lost at once,** the empty witnesses wait for any that is certified and not listed. Under a list of addresses they at first did not. They now go by who has fed them (`itDoesSoUnderAListOfAddressesToo`, which failed before).

**Left.** They do not wait for one that is revoked (`itDoesSoThoughTheFormerOwnerIsRevoked`, expected to fail). It can never be heard again, so the last copy is gone, and a wait could end only by the operator's word that it is. The revocation is that word. These were weighed, and not built:

| Who else could remember | Why not |
|---|---|
| The authority, every name that it ever listed | It does not know who has handed over. After any such loss, restored wards would wait for witnesses that were scrapped years ago |
| The authority, told of each handover | It would work, but needs a new kind of record in the directory, and so a feature level |
| The nodes | The witnesses are there to check them |
