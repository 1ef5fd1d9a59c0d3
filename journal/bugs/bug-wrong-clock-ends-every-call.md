# A clock that was far out for a moment ended every call

**Found by** an independent check by a model, as a lead from reading. A later review showed it in the simulation.

**How it showed.** With no member online to [state them again](bug-newcomer-is-never-called.md), open calls stayed ended. A clock that was set back an hour also called a role's backup an hour late.

**Cause.** `Summoner` and `BackupCalls` took a call's age from the authority's wall clock.

**Fix.** `CallClock` reads the wall clock at the start, and then runs steadily. Notes are still dated by the wall clock, since the next host has no other, so they are written again when it is set.
A note that is dated in the future at a start counts as new.

**Not taken.** Storing the difference between the two clocks. That is one write, but a host of 0.5.0 would misread every date.

**Cost.** Setting the clock by over 5 s costs a write for each open call, 50 a second. Time for which the host's steady clock stands still, as in a suspended machine, does not age a call.

**Left.** A host that starts with its clock 12 hours fast cannot tell that from an outage of 12 hours, after which it must not page for yesterday's messages. `WhoIsCalledTest.callsOutlastAStartWithAClockThatIsFarAhead` is expected to fail.

**Tests.** `CallAgeTest`. In `WhoIsCalledTest`, `soDoesOneForWhichNoMemberIsOnline` and those after it, which failed first. The two with random steps jump the authority's clock too, and all ten of their seeds fail without the fix.
