# The authority's hosts could wait for each other for ever

**Found by.** A review by a model.

**How it showed.** From reading: a host that kept its link but answered nothing would hold every request that was passed to it, and so an urgent call.

**Cause.** A call between hosts ended only with its answer or its link.

**Fix.** Each has a deadline: 4 s for a waking, which the asking host then sees to, 15 minutes for an operator's order, and a minute for the rest.

**Test.** `PeersTest` in the authority's module. It shows the deadline, but no hung leader was tried.
