# Waits and losses of the servers that stay

Each was looked at once more for a fix, by reading. None was attempted again. Each argument names two histories that leave the same bytes, and need different answers.

| Issue | The two histories | Test |
|---|---|---|
| [Two replicas wait for a dead third](dead-third.md) | B restarted with its own disk; or B saved a message with A, and came back with an old disk, as did its witness. Fences were built for the rest, and lost a saved message twice. The design that is left has the panel hold pledges, which is a new record | `two-replicas-wait-for-a-dead-third` |
| [A revoked witness is not awaited](bugs/bug-delisted-witness-is-not-awaited.md) | It had handed over before the others lost their disks; or it had not. Nobody can ask it, and a stolen key must be revocable at once. Waiting for every revoked witness would never end. The authority could record handovers, which is a new record | `TwoOwnersTest` |
| [Two creations draw one term](bugs/bug-new-init-reopens-a-shard.md) | Replicas compare only terms and indexes, and 524,287 starts fit below the terms of closed shards. Two creations that share no disk cannot agree to differ. A draw by the clock would repeat after six days, or take two quick creations for one. An id in each probe is a new field | `TwoCreationsTest` |
| [Chat waits while two of a panel are down](witness-panels.md) | They are dead; or they are cut off and hold a receipt that rolled-back nodes lack. `WitnessRuleTest` reuses an index if receipts go without them. The promise is for one | `NoWitnessTest`, which asks for the wait |
| [A disk from before a second `init` stops a restarted shard](bugs/bug-new-init-reopens-a-shard.md) | The odd disk is the trial's; or the other two are. Letting the majority decide was built, and set the only good copy aside | `BackupAfterInitTest`, which asks for the wait |
| [A server waits for the authority during a change of key](bugs/bug-new-key-stops-chat-until-all-hosts-run.md) | The host that it reaches is merely alone; or that host has missed the server's revocation. The wait ends with the authority's majority | None |
| [A partition that changes witnesses is silent until it is listed](witness-shelf.md) | Nothing has changed since the device's bookmark; or something has. The wait ends with the listing | None |

Feeds that [read too slowly](witness-at-scale.md#a-feed-that-fell-behind) have still not been run with 18 witnesses under load.
