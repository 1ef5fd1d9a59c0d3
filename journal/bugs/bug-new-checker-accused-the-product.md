# The checker accused the product of what the manual allows

**Found by** the simulation, on fresh seeds. In each case the checker was wrong.

| Seeds | It said | Why that was wrong | It now |
|---|---|---|---|
| 193, 7000502, 7001622, 7003496 | A member lacks messages | She was a records keeper whom the authority had replaced, and [gets no key](../../docs/records.md#limits). A restore had closed the part, so nobody could remove her | Owes a replaced keeper nothing in a closed part where she has no seat of her own |
| 7001829 | A read was stale | The device had been steered to the relay's copy, where nobody had yet written | Excuses that device what was saved since the fork, until it heals |
| 7000280 | A copy gave up for no reason | Its messages had been erased, but a later fork took the final chain out of the rule's sight | Goes by the record of erasures |
| 7003114 | The relay lacks a body | A restore had cut the order to erase, and the witness had given it to the shard | Verifies the order that the shard shows, as a device would |
| 7004509 | Members lack thousands of messages | In a run with a fork, the simulation stopped reading after 2 s | Reads for as long as that brings more |
| 7003075 | A revoked device's message stands | The nodes heard of the revocation after 6 s, and their heads [count for 8](../../docs/roster.md#revoked-devices) | Excuses a message only if a node that had not heard did so within those 8 s. A second reader added that it must not stand behind a message that was written after them |

**Test.** `PromiseTest` has a doctored record for the first, second and last, with the near misses that must still fail. The others have only their seeds.

**Cost.** None to the product. A replaced keeper's device goes on listing that part, with any message whose key it lacks as waiting.
