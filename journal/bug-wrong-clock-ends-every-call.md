# A clock that was far out for a moment ended every call

**Found by** an independent check by a model, as a lead from reading. A later review showed it in the simulation.

**Cause.** `Summoner.review` ends a call that is over 12 hours old by the authority's wall clock, either way round.

**Mended in part,** since [devices state calls again](bug-newcomer-is-never-called.md). With no member online the call stays ended.

**Open.** No fix was attempted. Left to try: measure a call's age by the steady clock while the host runs, and use the wall clock only at its start.

**Tests.** `WhoIsCalledTest.aCallOutlastsAMomentInWhichTheAuthoritysClockIsFarOut`, and the one after it, which is expected to fail.
