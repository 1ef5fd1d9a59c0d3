# `cluster resume --wait` gave up on a shard that had no leader for a moment

**Found by.** The suite, on a busy machine.

**How it showed.** In `DisasterIT` the cluster had settled after a restore, and `resume --wait=120` then said at once that some shard had no leader.

**Cause.** It looked once. Why the shard lost its leader just then was not traced.

**Fix.** It waits for leaders as long as it waits for anything else.

**Test.** `DisasterIT`, which showed it once. Nothing makes it show at will.

**Cost.** With a shard that stays without a leader, the error comes only at the end of the wait.
