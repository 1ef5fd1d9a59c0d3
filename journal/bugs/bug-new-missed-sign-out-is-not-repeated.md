# A sign-out that the provider missed is not repeated

**Found by.** An independent check by a model, on real processes.

**How it showed.** The provider answered 503 at a sign-out on a shared PC. The next person's sign-in did not end that session either.

**Cause.** The page forgets the session as it leaves for the provider.

**Fix.** None. The page cannot tell an outage from a provider that refuses that session for good, so keeping it until the provider answers could lock everyone out of the PC. No bounded retry was tried.

**Test.** `SignInScreensTest.aSignOutThatTheProviderMissedIsRepeated`, expected to fail.

**Cost.** None.
