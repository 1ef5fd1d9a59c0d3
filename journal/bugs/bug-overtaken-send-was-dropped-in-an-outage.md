# In an outage, a `send` was dropped, or took a later patient, if its device sent anything else

**Found by** two independent checks by models, on real processes. [A fix](bug-waiting-call-lands-after-a-stop.md) had made it.

**How it showed.** The relay was away, and a feed on the same device sent a line a second. `send --urgent` exited with 1, and its message never went. Before that fix it was kept, and landed.

**Cause.** A `send` tries for 2 s to catch up, so in an outage the feed's lines got ahead of it. It waited outside the outbox to learn where they landed, to be marked as written before them, and was refused when its patience ended.

**A wrong first fix** queued it at that point. The second check showed that the wait itself does harm. A command that was ended meanwhile lost its message, 2 times of 2. And in a ward with no patient, an order was saved under one who was tagged 7 s after it was given, 13 times of 15.

**Fix.** That part is undone: a `send` with no file is queued at once.

**Left.** It can land unmarked after later words, with its own date. The mark names their index, which is not known until they land, so a waiting send would have to be stored with their id. That needs a new format.

**Test.** `known-issues/overtaken-send-in-an-outage.py` cannot be set up unless the message is kept and lands, and is expected to fail at the mark. `OvertakenIT` no longer asks for the mark on a `send`.

**Since then,** [one queue](../one-queue-on-a-device.md) has closed what this left open.
