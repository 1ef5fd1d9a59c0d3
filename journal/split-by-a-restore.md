# A ward that a restore splits from its continuation

## Problem

An admin continues a ward by hand. A restore loses that founding, so do the witnesses, and its holders are offline. A colleague writes, and the old part gets a successor.
Nothing online could have known better. When the admin returned, both halves took messages and nobody was warned, since only two foundings by hand counted as rivals (`OneSuccessorTest`).

## Options

The first three were reasoned, and not built.

| Option | Verdict |
|---|---|
| `KnownSuccessor` displaces the restore's successor | Its saved messages would leave the ward's history. Whoever is not seated in the continuation never sees it, and writes on |
| `KnownSuccessor` displaces the continuation | A member whom it left out could found the rival, and close the true ward. Those who were added to it would have nowhere to write |
| Join the halves into one history | Two chains have no agreed order, and different readers |
| **Count the halves as rivals** | Whoever is in both is warned in both, and an admin can retire either. No message moves |
| **A closed continuation gets no successor if the other half has the same seats** | Nobody loses a seat or a right, and no open conversation is ever closed |

The warning alone leaves two halves that take messages, so both were built. Neither changes a format.

The refusal (`Continuations.givesWay`) is worked out afresh at each send and is never stored. So if the other half is retired, or its members change, the continuation goes on.
It spares whatever means something only in that history. A dose that was ordered there must still be correctable, and a hold or an erasure needs a newest part.
Any of those founds the continuation's successor, and then both halves take messages, under the warning. A held continuation never gives way, since its hold does not cover the other half.

## Left

Someone who is in only one half [is now warned too](bugs/bug-half-of-a-split-ward-is-not-warned.md). Nobody is warned before the founding is back, which no design can change.
