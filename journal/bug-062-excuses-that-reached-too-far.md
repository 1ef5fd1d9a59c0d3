# The checker's excuses reached too far

**Found by** a model that read the checker.

**Cause.** Each excuse asked whether something had ever happened, and not where and when.

| Excuse | Was for | Is now for |
|---|---|---|
| A thief's message stands | Any run that restored any device | A member's device that went back to a copy from before that message |
| `POSITION_TAKEN` | Any strict send | One behind which the chain had grown by the refusal |
| `NOT_A_MEMBER` | Anyone who was ever out | Someone who was out between her last read and the refusal |
| `OVER_BUDGET` | Anyone ever lied to | A send that was pending during a lie |
| A broken link | Anyone ever lied to | An alarm after the first lie |
| A stale read | Anyone ever lied to, or ever out | A read during a lie, or by someone who was out at that entry or later |
| A listener is not told | A device that was opened twice | Messages that were saved before its last opening |

**Test.** `PromiseTest` has a doctored record for each.

**Left.** `AdversaryTest`'s `Secrets` still excuses what a former member or admin can do on a branch of her own. Those are known issues, and `ModifiedMemberTest` and `UndatedRevocationTest` show the vouching and the undated addition.

**Cost.** None to the product.
