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

`AdversaryTest`'s `Secrets` excused any thief's addition that only new devices saw. It now does so only where the witness answered that it could not date the revocation, as it does in half of the seeds.

**Left.** `Secrets` still excuses what a former member or admin can do on a branch from before her removal, where the relay and the witness both lie and no device can know better.

**Cost.** None to the product.
