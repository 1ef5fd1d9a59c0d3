# A second admin's `continue` split the ward

**Found by.** An independent check by a model, on real processes.

**How it showed.** Two admins each continued a forked ward, and it went on in two conversations with one title.

**Cause.** Only `continue --all` looked for a successor, and only in the command line.

**Fix.** The device catches up, and refuses if an admin has founded one, which it names. For two at once, both choose the same shard, which takes one founding for each predecessor and set of admins. The admins are part of that, since anyone can cite a predecessor, and a stranger must not take its place.

**Test.** `ContinuedByHandTest.aSecondAdminIsToldOfTheFirstOnesSuccessor`, and `OneSuccessorTest.ofTwoSuccessorsThatAreFoundedAtOnceTheRelayTakesOne`.

**Cost.** New forms of founding. Two admins who continue at the same moment, on branches that have different admins, still found two. Letting devices choose between two by their ids was rejected: a former admin could then take the ward away at any time.
