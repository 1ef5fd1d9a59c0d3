# A call that waited landed unmarked after its author's later STOP

**Found by** an independent check by a model, on real processes.

**How it showed.** A pipe's team call waited behind a file, while a command sent STOP to the same role. The call landed second, dated after the STOP, with no mark.
A `teamcall`, or a `send` to a role, that waited out a stall of 7 s to look the role up also landed second with no mark.

**Cause.** A team call was dated from when it was queued, and nothing looked for later words. Nor did a `send` that had no file.

**Fix.** A team call is dated from its request. The search for later words has moved into the device (`LaterSends`), and serves team calls, a pipe's `send` and `send --file`. For a `send` with no file it was built too, and [undone](bug-overtaken-send-was-dropped-in-an-outage.md), so that case is open.

**Wrong guess.** That it would do to give `send` the search as it was. Two commands wake at the same moment, so one could queue between the other's look and its own queueing. Both now happen in one transaction.

**Tests.** `OvertakenIT` failed first. `HeldUpIT` has the pipe's case, in place of a known issue's script, and `PagerTest` has later words that are still in the outbox. None forces the race.

**Cost.** A message that has waited half a second reads the last 1,024 entries, and waits for later words in the outbox. If they are pending for longer than `--wait`, it fails and sends nothing. A team call's two minutes now include its wait.
