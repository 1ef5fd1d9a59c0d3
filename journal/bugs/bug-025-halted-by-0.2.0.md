# A conversation that 0.2.0 halted stays halted

**Found by.** The project's own review. It is a limit.

**How it shows.** Under 0.2.0, a member with two sign-ins at shared PCs could have the relay commit an invalid entry. 0.3.0 stopped that, but a conversation that it had hit goes no further.

**Cause.** The entry is on the chain, and a receipt covers it.

**Fix.** That chain cannot go on. Taking the entry out would alter a history that the relay has signed, and passing over it would make an invalid entry good. But an admin can continue it in a successor, with its members and title, which cites the last good entry. The command line now says so.

**Test.** `BrokenLinkTest.anAdminCanContinueAConversationThatAnInvalidEntryHasHalted`, in which a lying relay stands in for 0.2.0.
