# A returner was dropped when their chat became a ward

**Found by.** An independent check by a model, on real processes.

**How it showed.** Ben left, returned and chatted on. When Ada added a third person, Ben was dropped as departed, and missed her
next message.

**Cause.** A chat puts a departure off, and nothing settled it when its subject came back.

**Fix.** Before an admin changes or renames a chat, her device asks the directory whether such a partner is back. If so it first
seats them again with the rights that they have, and carries the departure, which spends it. Readers are shown nothing.
A founding that was queued offline, and so lacks such a departure, is followed by the same entry in its run.

**Test.** `ReturnerTest`, and three cases in `RuleCases`.

**What did not work.** A device cannot just skip the departure of someone who is back: a ward must still drop a returner, and
every member must agree on which it is.

**Cost.** The chain takes a form of entry that 0.3.0 refuses, so servers and devices must be upgraded before it is used. One more
look-up before such a change.
