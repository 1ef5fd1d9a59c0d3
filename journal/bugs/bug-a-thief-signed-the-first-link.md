# A thief signed the first link of a chain from 0.1.0

**Seen.** `AdversaryTest` failed with the new seeds 74 and 76, and does so in 0.6.0 too. A newcomer made a key, and
wrote messages, that a member who had been removed before he came could read.

**Cause.** Nothing links the changes of members in a chain from 0.1.0, so a joiner takes the starting roster from the
first link, if an admin signed one ([roster links](../roster-links.md#where-a-chain-from-010-starts)). It asked only whether the *user*
had been an admin. With a lying relay, a stolen and revoked device of hers signed a link that cited the roster from before the
removal. Disowning that step changed nothing, since the false seat was in the roster before it.

**Fix.** `RosterCheck` takes no such word from a device that it knows to be revoked. If no other admin's device has signed
a link, the joiner reads the whole chain before it sends, and finds the false checkpoint. Both seeds now run in the suite.

**A second way,** found in review. The thief appoints an accomplice as an admin, whose own device signs the next link. The joiner traced
that appointment back to the founding, and accepted the false roster. It now takes no appointment by a revoked device either
(`UnlinkedPastTest.aThiefsWordDoesNotBringBackARemovedMember`). Neither way needs a ward from 0.1.0, since a lying relay can pass any off as one.

**Cost.** In a ward from 0.1.0 whose links all rest on devices since revoked, a joiner's first send waits for that read.

**What stays.** A joiner that verified the roster before it heard of the revocation does not verify it again. That is the
stated limit on what a device took in before it heard.
