# A conversation that 0.2.0 halted stays halted

**Found by.** The project's own review. It is a limit.

**How it shows.** Under 0.2.0, a member with two sign-ins at shared PCs could have the relay commit an invalid entry. 0.3.0 stopped that, but a conversation that it had hit goes no further.

**Cause.** The entry is on the chain, and a receipt covers it.

**Fix.** None, and none was tried. Taking the entry out would alter a history that the relay has signed, and passing over it would make an invalid entry good. Its members need a new conversation, and the warning of a broken link says so.

**Test.** `TamperingTest` checks those words. The halt itself has none, since it needs a chain that 0.2.0 wrote.
