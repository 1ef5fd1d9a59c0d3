# One role, or one chat, became two conversations

**Found by.** An independent check by a model, on real processes.

**How it showed.** Two first messages to a role were each "saved at 1", and a correction then withdrew the other patient's call. Two
colleagues who opened their chat at once got one each. A new device started a second conversation with a role that had a long history.
`read ROLE` started an empty one, and so hid the call from its holder.

**Cause.** A device looked only among what it held, and then founded under a random id. It knew its own conversation only by entry 0. Every
command took a role's name as a wish to write.

**Fix.** Such a founding now says that it is to be the only one between its two parties. Rivals go to one shard, which takes the first
(`SoleClaims`) and names it to the rest. The device checks that conversation itself, and replaces it only if it cannot serve. Without entry 0
it knows its own by the roster's steps. Only a message that cites no other starts a conversation with a role.

**Not taken.** Founding both and agreeing afterwards, which leaves an empty conversation. An id that both could work out, which needs a
founding without a key.

**Tests.** `OnCallTest`, `PeopleTest` and `AdministrationIT`.

**Cost.** A field in `Append`, and a record for each such conversation. A device that has just been opened catches up before it founds one.
Two foundings that race an addition of shards can still both land, and then every device goes on in the same one.
