# A witness that was dialled as it started served nobody

**Found by** `FormerRulerTest`, with its threads paused at random.

**Cause.** A witness listens before its constructor has stored the server. A peer that was admitted in between made it dial
itself, for which it asked that server for its port. The exception left its routes half made, and nothing made them again.

**Fix.** Whoever needs the port waits until it is known.

**Test.** None of its own, since a test cannot hold that moment open. With 2.5 s planted there, `FormerRulerTest` met the
exception 5 times in one run, and after the fix never in three.
