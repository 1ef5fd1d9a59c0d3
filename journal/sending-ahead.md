# Sending ahead of a backlog

## The problem

An entry lands only if its base is within 4,096 of the head, so a device verified everything before it sent. Behind 300,000
messages in the same conversation that took 8.3 s on a server's cores, and on a phone's link the download alone would take longer.
The target was 2 s, with every message still announced in order.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Verify faster | The backlog has no bound, and its bytes alone break the target on Wi-Fi |
| Allow a distant base | A change of the chain's rules that no joiner could check. And any removal in the backlog has closed the sender's epoch |
| Join again, and fill the hole backward | The store would hold two ranges, which every reader, proof and export would have to know. The rules would never be run on the hole |
| **A second view in memory, only for the outbox** | Taken. The stored view and all that reads it are untouched |

The second view is a joiner, made of the same parts as the first. A joiner waits for a member to confirm its checkpoint,
which may take for ever. This one has something better: a head and a roster that the device verified itself. A relay and a member
who was removed during the backlog can still show it a false branch, but they could show that branch to a device that reads every entry.

## What had to be guarded

| Danger | Guard |
|---|---|
| A send of this device lies in the backlog, and would be posted again | The checkpoint's seq for the device must be the last that it knows of |
| The relay gives a receipt and then drops the entry. The stored view would never have met it | That receipt becomes the stored view's debt, so it outlasts a restart |
| The stored view later meets the entry, and takes it for a copy's | The last seq that was settled ahead is stored with the outcome |
| A thief's entries are judged by what a view has seen arrive | No sending ahead while a revocation is unrecorded or in dispute |
| A successor's members are checked against its predecessor, which the second view lacks | No sending ahead there |

## Result

`BusyUser` with `backlog`, one run on a machine at a load of 60: the first send was saved after 0.5 s, and later ones in 0.2 s at most,
while catching up took 16 s. The price is that a saved message is not on its author's screen until the backlog has been read.
