# A laptop that woke opened an answered call again

**Found by.** An independent check by a model, on real processes.

**How it showed.** A reader's laptop slept while everyone acknowledged a call, and the authority was restarted. When it woke, all were pushed and paged.

**Cause.** [The fix that lets readers open a call](bug-only-the-sender-could-state-a-call.md). The authority remembered that a call had ended only in memory.

**Fix.** It keeps a note of that for a shift. A call that a reader opened keeps its answers as long.

**Cost.** One more note for each urgent message, up to 100,000.

**Left.** If the notes are lost too, such a laptop still has people called until they open the page. That is from reading: two tries at showing it in the simulator did not.

**Test.** `PagingTest.aReaderWhoIsBehindCannotOpenAnEndedCallAfterARestart`.
