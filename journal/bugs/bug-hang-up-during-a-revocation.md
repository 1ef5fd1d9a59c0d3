# A server that hung up during a revocation was not waited for

**Found by** `ReturningServerTest`, with its threads paused at random.

**Cause.** A revocation first waited for the servers that had just left, and then for those that were connected. One whose
connection was seen to close during the second wait was in neither, so the revocation was confirmed at once, while that
server could still be serving the device.

**Fix.** It waits for the connected ones first too. Whoever leaves meanwhile then has the same 2 s to come back.

**Test.** `FollowersTest`.
