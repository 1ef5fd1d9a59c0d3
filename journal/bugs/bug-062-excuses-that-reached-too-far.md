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

**A second reading**, by another model, found that some still reached too far, and that two new ones did.

| Excuse | Was for | Is now for |
|---|---|---|
| `NOT_A_MEMBER` after a restore | Anyone, if any entry was lost | Someone whom a lost entry removed. The record now has the changes that a restore cut from the log |
| Reading what was written without one | Anyone who was ever added, there or in a later part | What follows the saving of that addition, unless the witness had shown that its author had lost the right |
| A spare key holds an old part's key | Any user with a seat in a later founding | Nobody |
| A broken link | Any alarm after the first lie | One in the conversation of a false frame, while that lie lasts, or one that names the node and index of a false push |
| An abandoned founding, or history that a joiner never announces | Anyone ever lied to | A device that got a false frame about that conversation |
| A device never falls idle | Every device, if any lacked a lost key | Asking for keys where they are lacked, and colleagues' lookups |

Of 600 seeds, 21 then failed, all for [one bug](bug-new-honest-node-blamed-for-early-pushes.md). `PromiseTest` and `SilenceTest` have the doctored cases.

The simulation was itself wrong in seed 435. It reads the relay again while devices go on writing, but counted a founding as no entry, so one that landed after the last reading passed for a loss.

**A third reading** narrowed two more. Each has a doctored case.

| Excuse | Was for | Is now for |
|---|---|---|
| A message whose key a restore lost | Any message in a closed part that no member could read | One that the device also shows as waiting for its key |
| Lookups by a device that should be idle | Any, if a colleague lacked a lost key | Those that name nobody but such colleagues, or the role of that conversation |

At first a lookup had to name someone. Three seeds then failed, since a colleague who is asked for a key looks up only the revocations.
In seed 8004226 a device that lacked a lost key of a role's conversation looked that role up every 4.5 s, and asked the witness about it every 1.5 s, without end. Both only cost traffic, and were left. The checker does not count questions to the witness.

**Left.** `RESTORED` is excused anywhere in a ward that was continued twice. A message past the end of a closed chain may be marked as crossed for no reason that the record shows.

`Secrets` still excuses what a former member or admin can do on a branch from before her removal, where the relay and the witness both lie and no device can know better.
Judging the thief's accomplice apart from her was tried and taken back. It failed 1 and then 3 of 40 seeds, in all of which she, as an admin, had seated the accomplice on some branch. Branches from one root share its key, so what the accomplice reads cannot be laid to one of them.

**Cost.** None to the product.
