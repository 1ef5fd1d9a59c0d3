# A member of a closed part was never given its key

**Found by.** The simulation, at seed 52, once another fix had shifted its timers.

**How it showed.** A rota seated someone, the relay was restored, and the rota dropped her. She stayed a member of the closed part, where her device waited for a key for ever.

**Cause.** A seat under a replaced rota earns no key (`RotaSeats`), on the understanding that the next honest device removes it. Nothing can be removed from a closed part.

**Fix.** The rule holds for open parts only. It guards what is yet to be written, and nothing more is written in a closed part. Whoever seated her could read all of that part already.

**Test.** `CallsTest.aMemberOfAClosedPartGetsItsKeysThoughTheRotaThatSeatedHerIsReplaced`.

**Cost.** Someone who comes off a rota after a restore can still get the keys to the part from before it, as those whom the founding seated always could. They get none to its successor.
