# A line for `send -` can land unmarked after its author's later STOP

**Found by** reading, while [the same was fixed](bug-waiting-call-lands-after-a-stop.md) for team calls, and then shown on real processes.

**How it shows.** `echo GIVE | chainmail send ROLE -` waits out a stall to look the role up. A later STOP from the same device lands first, and GIVE is dated after it, with no mark.

**Cause.** The input is read only once the conversation has been found, and a line is dated from when it is read.

**Not fixed, and no fix was run.** Dating every line from the command's start would falsely mark the later lines of an input that goes on for hours.
The input would have to be read and timed during the look-up, as `pipe` does. Even then it could not be marked without [a wait that did more harm](bug-overtaken-send-was-dropped-in-an-outage.md).

**Test.** `known-issues/input-line-lands-after-a-stop.py`.

**Since then,** [one queue](../one-queue-on-a-device.md) has closed what this left open.
