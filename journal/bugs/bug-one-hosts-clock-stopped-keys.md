# One host's wrong clock stopped keys

**Found by** an independent check by a model. With the leader five minutes fast, a device that dialled another host could start no conversation, and could not send after a removal.

**Cause.** The leader dates the revocation list, and each host gave its own time. So every list seemed to come from the future.

**Fix.** A host asks the leader, and gives its own time only if there is none. That costs a round trip between hosts.

**Test.** `ThreeHostsTest`.
