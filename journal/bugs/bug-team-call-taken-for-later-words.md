# A pipe's STOP was marked as written before its own earlier team call

**Found by** an independent check by a model, on real processes. It came with [an earlier fix](bug-pipe-request-counts-from-its-turn.md).

**How it showed.** A team call and then a STOP to the same role waited in a pipe. Readers were told that the STOP was written first.

**Cause.** A team call is dated from when it is queued, and `LaterWords` did not know that it was this pipe's own.

**Fix.** `LaterWords` is given the ids of a team call's messages, and of a notice's.

The call's late date was [fixed separately](bug-waiting-call-lands-after-a-stop.md).

**Test.** `HeldUpIT.anEarlierTeamCallIsNotTakenForLaterWords`, which failed first. None tries a notice.
