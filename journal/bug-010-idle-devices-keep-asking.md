# Devices never fell idle while a member waited for a key

**Found by** the simulation, in seed 6009653 of 0.3.0.

**Cause.** A member who had been added again got no key, and asked for it every 30 s. Each request made the colleagues' devices look up the revocations, and then grant nothing.
A thief's role was still seated in that ward, so we take it that she was unconfirmed.

**Fix.** A device whose user is unconfirmed does not repeat its request.

**Test.** `UnwitnessedLastEntriesTest.colleaguesFallIdleWhileAnUnconfirmedMemberWaitsForHerKey`, which failed before the fix. The seed itself had stopped showing it, since other changes alter what a seed draws.

**Cost.** None known.
