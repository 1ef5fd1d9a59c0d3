# A hot ward that fell behind never caught up

**Found by** `bench workloads/incident.json`, in two runs of three.

**Cause.** For each crossed message, every reader loaded and decrypted what its author had missed. Lag made that longer, and so made more lag.

**Fix.** `RecentAuthors`. [The entry on the incident](../major-incident.md) has the figures, and four lesser causes.

**Test.** `LateMessagesTest`, which counts entries read, and failed first.
