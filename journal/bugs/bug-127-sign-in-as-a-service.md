# A stranger signed in as a service

**Found by.** An independent check by a model, on real processes.

**How it showed.** Someone whose login at the provider was a bot's enrolled a device of that bot.

**Cause.** `Certifier.inviteSignedIn` refused only leavers. A service never signs in, so it was never tied to an account. A
service that left and returned also lost its mark.

**Fix.** A service is refused, and keeps its mark while it is a leaver.

**Test.** `WhoGetsInTest.nobodySignsInAsAServiceEvenOneThatLeftAndReturned`.

**Cost.** None.
