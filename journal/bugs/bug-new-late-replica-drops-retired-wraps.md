# A retired phrase lost its history on a replica that was behind

**Found by** `TurnoverTest`, in 7 of its first 100 seeds with faults. A nurse lost her phone while a node restarted, and her phrase then opened nothing, or lacked the newest messages.

**Cause.** Losing a phone retires its user's phrase, whose wraps are to be kept. But a replica dropped every wrap for a revoked key as it applied its log. One that applied an old grant after the revocation, because it had been down
or had restarted, so lost it, and served without it once it led the shard.

**Fix.** Replicas keep the wraps of a retired key. The gateway, which sees a request only once, takes out new wraps for any revoked key.

**Test.** `LostPhonesTest.aRetiredPhraseKeepsItsWrapsOnAReplicaThatAppliesThemLate`.

**Cost.** The gateway copies a request that carries wraps. Wraps that a replica has already dropped do not come back.
