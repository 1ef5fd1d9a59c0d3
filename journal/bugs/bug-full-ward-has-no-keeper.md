# A full ward hid from the records keeper

**Found by** an independent check by a model. A ward of 10,000 took messages, and `records find` said that nothing matched.

**Cause.** The keeper needs a seat, and `Warrants` dropped the seating in silence at the limit.

**Fix.** A founding or an addition that would take the keeper's seat is refused. A ward that was full before any keeper was named still has none, and its admins are told.
Seating the keeper past the limit would mend that too, but it changes the chain's rules.

**Test.** `KeeperDutiesTest`.
