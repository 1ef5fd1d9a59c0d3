# One sender must not fill the disks

A device at its rate limit wrote 1 GiB a minute to every replica, and a node stops when its disk is
full. A laboratory feed at 5,000 results a second writes nearly as fast, and has to work.

| Option | Verdict |
|---|---|
| A lower rate limit | Stops the feed too, and only puts the failure off |
| A fixed quota for each user | Right for no disk but one. Too small for a feed, or too large for a small disk |
| Totals in the replicated state | Exact across restarts, but one more random write for each message on each replica, and a total never forgives |
| **A share of the space that is left, against use that halves daily** | Chosen. It is the dynamic threshold of shared-buffer switches: the heaviest writer meets it first, and some space is always left |

Only the last was built. Use is counted by every replica as it applies, for the whole node, so neither a change
of leader nor writing to several shards multiplies it. A restart forgets it, and a flood then gets a fifth of the rest.

Followers report their free space to the leader each second. The smallest disk sets the budget, but a majority decides
that the shard is full: otherwise one disk that something else had filled would stop a shard that can spare a replica.

The relay's word cannot refuse a send, so the device voids it. A void is a write, which is why writes that keep a
conversation safe have a budget of their own. At the floor a send waits instead: its author did nothing wrong.

# What must leave a relay

- **Erased bodies are hidden as they are read**, from the commit on. Before, they were served until a background thread came
  round, and that thread also rewrote whole shards. Rewriting now has its own thread, and a long order is done in steps.
- **A restore brought erased bodies back**, because the order was lost with the entries after the backup. A journal of orders
  kept apart would be lost with the same disks. Erasing on a member's proof alone would leave bodies missing with no order on
  the chain, which devices rightly call a broken link. So a member gives back the lost entries through the order, each page
  proved against a receipt, and the usual rules do the rest. The conversation stays frozen.
- **A revoked device's wraps** are deleted by each replica from its own copy of the revocation list. Through the log, one
  revocation of a user in 20,000 conversations would have held up a shard's appends.
