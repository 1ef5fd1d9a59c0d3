# Two processes on one folder had sends refused as superseded

**Found by** an independent check by a model, which saw twelve such refusals with no copy of the folder. A seeded test then showed one way.

**Cause.** Both processes voided one cancelled send. The second void landed after that send had been refused, so nothing in the outbox accounted for it, and it passed for another copy's.

**Fix.** The store notes the seq of the last void that left it.

**Test.** `TwoProcessesTest`. Its first version moved frames in whole rounds, and found nothing.
