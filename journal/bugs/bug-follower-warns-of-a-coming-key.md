# A follower warned of a key that was on its way

**Cause.** After a revocation the next sender opens an epoch, and every other member lacks its key for a round trip. `pipe` and `read --follow` printed each warning as soon as they saw it, so they could ask for a colleague to come online.

**Fix.** They say so once the key has been missing for 3 s, which is how long `read` already waits (`FollowersWarnings`). Other warnings are not delayed.

**Not taken:** leaving the wait out of the device's status. `export`, `erase` and `records` rely on it to know that they lack something.

**Test.** `FollowersWarningsTest`, on a clock of its own. It fails if the fix is taken out. The race on real processes has no test.
