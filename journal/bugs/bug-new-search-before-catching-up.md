# A search said "no messages" before the device had caught up

**Found by.** An independent check by a model, on real processes.

**How it showed.** Just after a sign-in on a slow link, a search for "penicillin" found nothing, and said so for good.

**Cause.** A search counted only the entries that the device knew of.

**Fix.** A search on a device that is offline, catching up or behind says that some messages were not searched, and offers to search again.

**Test.** `SearchRoutesTest.aDeviceThatHasNotCaughtUpDoesNotSayThatThereIsNoMatch`.

**Cost.** None.
