# A node's crash pushed one message twice

**Found by** an independent check by a model.

**How it showed.** With three hosts of the authority, a shard's leader was killed four seconds after an ordinary message. Some phones got two pushes, 4 to 7 seconds apart.

**Cause.** A node picks a phone's host by its place in the node's list, and that host keeps the phone to one push a minute. `up` gives each node the list in another order, so the new leader asked a host that knew of no push.

**Fix.** `HostLinks` sorts the addresses. That costs nothing, but nodes must spell the addresses alike.

**Test.** `HostLinksTest` tries every order of three hosts.
