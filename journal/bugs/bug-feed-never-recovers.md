# A feed stayed slow for good after an outage

**Found by** an independent check by a model. With 2,000 expired reports in its outbox, `pipe` gave 12 outcomes a second.

**Cause.** For each outcome it looked for overruled sends, which decrypted every refused one.

**Fix.** Refused messages have a state of their own in the store. Those of earlier releases get it when they are first read.

**Test.** `SqliteStoreTest.refusedMessagesAreReadOnceAtMostInLookingForOtherSetbacks`.
