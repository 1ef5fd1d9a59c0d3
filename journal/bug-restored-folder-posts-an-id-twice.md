# A folder that was put back from a copy posted an order twice

**Found by** an independent check by a model. A bot repeated a send under its id, as the manual says to.

**Cause.** Ids were looked up only in the store, although each message's body names its own.

**Fix.** A device that meets a message of its own which it does not know records that id as saved. Until a copy has caught up, it refuses nothing without a void, and joins at no checkpoint that would hide its own entries.
The record must not look like an ordinary saved send: those of a rolled-back disk are judged by which entries the outbox cannot account for.

**Not fixed.** Erasing a message takes its id with it, and no change or founding carries one. Mending either needs an id in the entry's header.

**Test.** `RepeatedRequestsTest`.
