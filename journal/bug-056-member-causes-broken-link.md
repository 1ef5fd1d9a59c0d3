# A member who lies in a comparison causes a broken link

**Found by.** The authors, who listed it as a limit.

**How it showed.** A modified device signs a code with a false hash of the roster. The other device reports a broken link, and names that member.

**Why it is not fixed.** An honest joiner whom the relay gave a false checkpoint sends the very same code. The side that read the whole chain cannot tell the two apart, and it is promised an alarm for the honest one (`RemovedMemberTest.aFormerAdminsFalseRosterAlarmsBothSidesOfAComparison`). Verifying its own roster again shows only that its own is right. The alarm names the member, freezes nothing and is no evidence against the relay.

**Test.** `DoubtfulComparisonTest.aMemberWhoLiesAboutTheRosterCannotHaveTheRelayAccused`, which is expected to fail.
