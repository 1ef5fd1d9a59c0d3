# A message of unknown fate was hidden at a shared PC

**Found by** an independent check by a model. After a restore and a new sign-in it had no banner and no mark, and signing out discarded it without naming its conversation.

**Cause.** A conversation's line counted such messages nowhere. Only a device's own outbox raises a notice for them.

**Fix.** The line counts them, for the list, a banner, the lock screen and the question before signing out.

**Test.** `ConversationRoutesTest.aMessageOfUnknownFateIsCountedInItsLine`, and in a browser `RestoredPageTest.aMessageOfUnknownFateIsInSightAtASharedPc`.
