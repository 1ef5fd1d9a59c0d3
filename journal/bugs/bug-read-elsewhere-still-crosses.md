# A message crossed what its author had read elsewhere

**Found by** an independent check by a model. After `read --shared`, `send --shared --strict` was always refused.

**Cause.** `send` went by the device's own read mark.

**Fix.** If that may be behind, it takes in the mark at the relay first.

**Cost.** In an outage such a send is queued 2 s later.

**Test.** `RepeatsIT`.
