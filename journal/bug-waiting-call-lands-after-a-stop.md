# A call that waits can land unmarked after its author's later STOP

**Found by** an independent check by a model, on real processes.

**How it showed.** A pipe's team call waited behind a file, while a command sent STOP to the same role. The call landed second, dated after the STOP, with no mark. A `teamcall`, or a `send` to a role, that waited to look the role up did the same.

**Cause.** A team call is dated from when it is queued, and does not pass through `LaterWords`. Nor does a `send` that has no file.

**Not fixed.**

**Test.** `known-issues/waiting-call-lands-after-a-stop.py`.
