# Commands stop when their log is not read

**Seen.** Once the output of `hl7` was full, no result was answered on any connection, and the process ran on.

**Cause.** It printed each control id before it answered. Servers had `QueuedLog`, and commands did not. `app`, `pipe`, `send -` and `read --follow` wrote warnings to standard error in the same way, some from the device's own thread.

**Fix.** All five queue standard error, and `hl7` its output too. The output of `pipe` and `read` is messages, which must not be dropped, so it still waits for its reader. Short commands still wait too, or a slow reader would lose their last error.

**Test.** `UnreadLogIT` starts `hl7` and `read --follow` on a pipe that is already full.
