# Answers that were cut without saying so

**Found by** a ward of 7,500, where `reached` said that 532 people who had a message could not be woken. The relay stopped at 2 MiB of read marks, which include every former member's.

**Fix.** Marks come in pages, and a device gives all of them or fails. Serving only present members was rejected, since what a former member had read must stay read. A node of 0.6.0 that leads the shard still cuts them.

We then read every limit on a list in the servers, the device, the commands and the page.

| Answer | Was | Now |
|---|---|---|
| `notice count` | It searched 256 entries, and called a channel unsent if changes of members had buried the notice | It searches all that the device holds |
| A role's record on the page | The last 100 handovers, unmarked | It says so |
| `records find` | Silent about wards that had yet to seat the keeper | [It says so](../sweeping-as-fast-as-the-relay-allows.md#what-the-keeper-is-told) |
| Wraps and wishes for keys | Cut at 2 MiB | The same. A device asks again until it has its key, and a spare key's reader knows the bound |
| Entries, heads, rosters, revocations, handovers, acts, staff, search hits | Paged | The same |
| Proofs and look-ups that would not fit | Refused | The same |

A picker's best matches, and a board's five latest notices, are meant to be partial.
