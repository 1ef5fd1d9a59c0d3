# A device never fell idle

**Found by** the simulation, at seed 6009653 of 0.3.0.

**Cause.** As read from that trace: a user was added while a thief's on-call role was in the ward, and so was unconfirmed. Colleagues rightly gave her device no key, and it went on asking twice a minute, which made each of them look her up.

**Fix.** A device does not repeat a wish while its user is unconfirmed. It asks again once an admin has acted.

**Test.** `RevocationDatingTest.anUnconfirmedMemberAsksForNoKeyUntilAnAdminConfirmsThem`.

**Cost.** None.

`UnwitnessedLastEntriesTest.colleaguesFallIdleWhileAnUnconfirmedMemberWaitsForHerKey` shows the colleagues' side: each request made their devices look up the revocations. It failed before the fix.
