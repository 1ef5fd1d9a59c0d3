# Seating a keeper and removing leavers in quiet wards

## The problem

A keeper who was named after 200 wards existed found 2, 5 and 8 of them after one, two and three minutes. `WarrantSweep` took one conversation at a time, and paused up to 60 s before each, so that 150,000 devices could not swamp the relay.
That made one device with 5,000 wards need 42 hours beside an idle relay.

## Options

The figures are from `SweepPaceTest`, a model in which one node's devices all sweep against a queue that takes 2,000 changes a second. No cluster of that size was run.

| Option | Result |
|---|---|
| Eight at once, and no rest | 25,000 devices would queue 200,000 changes, or 100 s, ahead of every message (computed) |
| A pause that halves and doubles | A device on a slow disk always looks congested, and stays at the old pace (not built) |
| A rest of a multiple of the time queued, which grows with the node's crowd. All eight start within the node's spread | The mean wait was 0.4 to 0.6 s, but 5.3 s with 25,000 devices: the start alone was twice the capacity |
| **The same, with twice the multiple, and one more change under way after each spread** | The relay is over 99% busy. The mean wait is 60 ms with 20 devices, and 225 to 234 ms with 500, 5,000 and 25,000 |

So while a whole hospital sweeps, messages may wait about a fifth of a second longer. That follows only the naming of a keeper, or a restore. A lower priority for these changes at the gateway would remove it.

On a real cluster on a busy machine, in one run, one device seated a keeper in 1,000 wards within 13 s, and removed a leaver from them within 20 s.

A sweep now also counts as done only once its changes have landed. Before, a crash could lose the last ones until the next news.

## A ward that was founded during a revocation

A keeper is seated only under a current list of revocations. A founding that landed while the list was being fetched found nothing due, and nothing looked again. That seat now counts as due, and waits for the list.

## What the keeper is told

No device can know of a ward that it is not in. A count by the relay was rejected: it cannot tell a titled ward of two from a chat, and a ward whose members never return would keep the warning up for ever. `records find` and the page always say what may be missing.
