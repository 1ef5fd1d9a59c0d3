# Someone who was added after a restore could not read what came before it

**Found by.** A model that reviewed what happens after a restore.

**How it showed.** A new member, a newcomer to a rota or a new records keeper saw only the successor, with no word of an allergy noted before it.

**Cause.** The old shard served only its own members, and nothing carried the old keys forward.

**Fix.** A successor's founding passes on the old part's roots, and a later epoch passes on any that the founder lacked. The newcomer shows the old shard her seating, with its receipt and the foundings between. That shard lets her read as far as the founder, or whoever added her, may. So a stranger gains nothing by founding a successor.

The first try left out what is handed back later, since only members were pushed to. The keys also lengthen the founding's box, whose length had shown whether there is a title. Where that is now unclear, the old part decides.

**Test.** `AddedAfterRestoreTest`, and `ReadingAfterRestoreTest.aNewcomerReadsWhatCameBeforeTheRestore`.

**Cost.** A new request, and a new record in a shard's log. A newcomer's device fetches the earlier parts, and each step in a successor looks at the old part's keys.
