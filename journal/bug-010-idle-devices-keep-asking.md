# Devices never fall idle while a member waits for a key

**Found by** the simulation, in seed 6009653 of 0.3.0. It is still open.

**Cause.** A member who had been added again got no key, and asked for it every 30 s. Each request made the colleagues' devices look up the revocations, and then grant nothing.
A thief's role was still seated in that ward, so we take it that she was unconfirmed.

**Test.** `UnwitnessedLastEntriesTest.colleaguesFallIdleWhileAnUnconfirmedMemberWaitsForHerKey`, which is expected to fail.

**What a fix needs.** A device could skip the lookup for someone whom it holds unconfirmed. Nothing is lost or delayed meanwhile.
