# An abandoned order undid a later one

**Found by** an independent check by a model. Packets to one of three hosts were dropped, so a client repeated its order at another. The opposite order followed. Then the system delivered the first try, and the wrong records keeper was back, or a doctor was off duty again.

**Cause.** Requests were safe to repeat only at once. They had no id.

**Fix.** A question has a number, and each try says how many came before. The hosts remember a repeated one for an hour, and refuse an earlier try. Only repeats cost a write. That left an order which its client gave up altogether, and reported as not confirmed.

**Second fix.** An order that could undo another counts only with a turn, which the leader must have handed out since the last order on that matter (`OrderTurns`). Without one, the answer is a fresh turn, and a client that is still waiting repeats the order with it. A client that has gone cannot.

**Not taken.** A deadline needs clocks, and a client can give up long before any. Judging by when the connection was opened fails with three hosts, since a follower passes requests on.

**Cost.** One more round trip for each such order. A program of 0.5.0 takes no turns, so its orders can still arrive late.

**Tests.** `ThreeHostsTest` and `LateOrderTest`.
