# In an outage, an urgent `send` failed if its device sent anything else

**Found by** an independent check by a model, on real processes. [A fix](bug-waiting-call-lands-after-a-stop.md) had made it.

**How it showed.** The relay was away, and a feed on the same device sent a line a second. `send --urgent` exited with 1, and its message never went. Before that fix it was kept, and landed.

**Cause.** A `send` tries for 2 s to catch up, so in an outage the feed's lines got ahead of it. It waited to learn where they landed, to be marked as written before them, and was refused when its patience ended.

**Fix.** That part is undone: a `send` with no file is then queued, and its sender is told that it will not be marked.

**Left.** It lands unmarked. The mark names the index of the later words, which is not known until they land, so a waiting send would have to be stored with their id. That needs a new format.

**Test.** `known-issues/overtaken-send-in-an-outage.py` cannot be set up unless the message is kept and lands, and is expected to fail at the mark.
