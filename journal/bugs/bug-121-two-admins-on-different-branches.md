# Two admins who continued a ward at once could found two successors

**Found by.** The model that fixed the simpler case.

**How it showed.** It took two branches whose lists of admins differed.

**Cause.** The shard turned the second founding away only if both had the same admins.

**Fix.** It is turned away if it names the first one's founder as an admin, and its own founder sits in the first. If the first founder is no admin on the second's branch, both still land: from there she looks like a stranger who cites the ward.

**Test.** `OneSuccessorTest.ofTwoSuccessorsThatAreFoundedAtOnceTheRelayTakesOne`.

**Cost.** None.
