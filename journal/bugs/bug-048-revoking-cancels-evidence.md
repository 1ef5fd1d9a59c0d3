# Revoking the guilty node cancelled the evidence against it

**Found by.** A model that read the manual's limits. An independent check showed it on real processes.

**How it showed.** `audit` went from "FORK PROVED" to "INVALID", and the witness dropped the evidence, so a member who had been away never heard of the fork.

**Cause.** One check served both evidence that arrives now and evidence that was already held.

**Fix.** The witness keeps what it held, and devices take that from it. `audit` and the Python verifier accept evidence and exports, and say that the key is revoked. New evidence under a revoked key is still refused, from posts, codes and the relay. A code that carries some ends as incomparable, and no longer as agreed.

**Test.** `AuditTest.evidenceOutlastsTheKeyThatItConvicts`, and `ForkTest.aMemberWhoWasAwayIsForkedThoughTheGuiltyKeyHasBeenRevoked`.

**Cost.** A dishonest witness that has a revoked node key can freeze a conversation. The evidence then names that key.
