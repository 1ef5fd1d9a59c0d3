# A folder that was put back from a copy posted an order twice

**Found by** an independent check by a model. A bot repeated a send under its id, as the manual says to.

**Cause.** Ids were looked up only in the store, although each message's body names its own.

**Fix.** A device that meets a message of its own which it does not know records that id as saved. Until a copy has caught up, it refuses nothing without a void, and joins at no checkpoint that would hide its own entries.
The record must not look like an ordinary saved send: those of a rolled-back disk are judged by which entries the outbox cannot account for.

**Foundings** came later. The nonce of the record's box ends in a hash of the id, which needs no new format. A copy founds nothing until it has caught up. A rebuilt store now counts as a copy.

**Changes of members and tags** have no room for an id. A copy notes those of its own that it did not know, and refuses the same change once if it comes under an id that its caller chose.
Calling it saved would be a guess, and making it again could seat someone who has been removed, or give a bed its last patient.

**Not fixed.** Erasing a message takes its id with it. Only the header survives, and every bit of that is taken. An id there would have to be hidden, since bots derive ids from their text and extracts show headers.
It would also have to travel as a later form, with the authority's signature in every such entry, or a reader of 0.5.0 would accuse the relay. That was not built.

**Test.** `RepeatedRequestsTest`.
