# A laptop that woke opened an answered call again

**Found by.** An independent check by a model, on real processes.

**How it showed.** A reader's laptop slept while everyone acknowledged a call, and the authority was restarted. When it woke, all were pushed and paged.

**Cause.** [The fix that lets readers open a call](bug-only-the-sender-could-state-a-call.md). The authority remembered that a call had ended only in memory.

**Fix.** It keeps a note of that for a shift. A call that a reader opened keeps its answers as long.

**Cost.** One more note for each urgent message, up to 100,000.

**Test.** `PagingTest.aReaderWhoIsBehindCannotOpenAnEndedCallAfterARestart`.

## If the notes are lost too

The laptop still had people called. It counted as caught up for as long as it took its dead connection for a live one. Two earlier tries at showing that in the simulator had failed. It takes a frozen process whose relay stays silent.

A device now restates a call only if it has heard from the relay in the last 10 s, and has not just woken. That can put a restatement off by 15 s.

**Test.** `WhoIsCalledTest.aReaderWhoSleptThroughTheAnswersHasNobodyCalledOnceTheNotesAreLost`, which failed first.
