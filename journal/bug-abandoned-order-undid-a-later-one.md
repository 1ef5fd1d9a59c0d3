# An abandoned order undid a later one

**Found by** an independent check by a model. Packets to one of three hosts were dropped, so a client repeated its order at another. The opposite order followed. Then the system delivered the first try, and the wrong records keeper was back, or a doctor was off duty again.

**Cause.** Requests were safe to repeat only at once. They had no id.

**Fix.** A question has a number, and each try says how many came before. The hosts remember a repeated one for an hour, and refuse an earlier try. Only repeats cost a write. An order that its client gave up altogether, and reported as not confirmed, can still arrive late. So can one from a program of 0.5.0.

**Test.** `ThreeHostsTest`.
