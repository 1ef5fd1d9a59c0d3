# A webhook starved behind a receiver that closes after each answer

**Found by** an independent check by a model. Python's stock `http.server` accepted every post, and got 11 of 200 events in 45 s.

**Cause.** Java's client reuses a connection after an answer in HTTP/1.0, so each second post failed. The pause was reset only once a whole batch had been taken, so it grew to 15 s though every round delivered something.

**Fix.** The pause grows only while nothing is taken, and there is none if a connection ended after something was (`WebhookPauses`).

**Test.** `WebhookPausesTest`. Two of its three cases failed first.
