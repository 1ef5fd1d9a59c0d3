# Two seeds that were traced and not fixed

**Found by** the simulation, on fresh seeds. Any change of timing redraws them.

**8001430: a send waited 7.6 s longer than allowed.** Its device was 9,900 entries behind on a slow link, and an order to erase lay near the end. `ErasureScout` reads ahead to that order and keeps only hashes, so the backlog was fetched twice.
A change of leader had also had the first page sent five times. The send then ended rightly. Keeping the pages would mean storing entries whose missing bodies nothing yet explains, which is no small change.
`LongWaitsTest.aBacklogThatEndsInAnErasureIsFetchedOnce` is expected to fail.

**8000633: the checker saw a leak, and there was none.** A rota removed someone from a role's conversation, and a restore cut that entry. She was back on the rota 14 s before the successor was founded, and stayed on it, so nobody repeated the removal.
`Secrecy` looks for an entry that adds her again, and knows nothing of rotas. It was left as it is, so a seed like this one fails wrongly.

**Cost.** None.
