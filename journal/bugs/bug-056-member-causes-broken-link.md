# A member who lies in a comparison causes a broken link

**Found by.** The authors, who listed it as a limit.

**How it showed.** A modified device signs a code with a false hash of the roster. The other device reports a broken link, and names that member.

**Cause.** Any difference of rosters raised the alarm. We had argued that an honest joiner whom the relay gave a false checkpoint sends the very same code. That was wrong. Every code has a receipt, which names the chain and its checkpoint, and those fix the roster.
A victim's receipt is never for the reader's own history.

**Fix.** `Comparer` refuses a code whose roster contradicts such a receipt, and names its author. The same lie could be told as an answer, "our members differ", from a head that the reader had not reached.
`HeadChecks` now fetches that head first, and judges for itself. No format changed.

**Test.** `DoubtfulComparisonTest.aMemberWhoLiesAboutTheRosterCannotHaveTheRelayAccused`, which was expected to fail, and `FalseExcuseTest`.

**Cost.** A true alarm of that kind comes up to 5 s later.

**Left.** A reader who cannot fetch that head still takes the member's word (`FalseExcuseTest`, expected to fail). She sees just what she would if the relay had forged it for a joiner and withheld it from her, and there both sides are promised an alarm.
A joiner takes it too, for a head from before her checkpoint. She could instead read the chain from its start, which was not built.
