# A word's entries changed after they were lodged

**Found by** a review of [early lodging](../receipts-in-one-round.md), before any release. The tail kept views of the bytes of Raft's request. JRaft reuses that buffer once the follower has answered, which can be before the word is signed and sent.
So a keeper could hold another entry's bytes behind a receipt, and an opening would have adopted them. An entry that was still waiting for room in the tail could get a wrong checksum too, for which its own leader would have closed the shard.

The tests missed it because they looked at a tail only while its leader was cut off, or sent nothing more.

**Fix.** The tail copies each entry once. `EarlyWordsTest` saw "dose 235" turn into "dose 299" before.
