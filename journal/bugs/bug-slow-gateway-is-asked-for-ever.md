# A slow paging gateway was asked for ever

**Found by.** An independent check by a model, on real processes.

**How it showed.** A gateway that answered in 12 s was asked again and again, and "paged" never showed.

**Cause.** The authority waited 10 s, as for a push service. Standard Webhooks recommends 15 to 30.

**Fix.** It waits 30 s.

**Test.** `PagingTest.aGatewayThatTakesElevenSecondsIsHeardOut`.
