# When every disk is rolled back

## Problem

A backup is marked, and a lone old disk is corrected by the other replicas. But a site that is recovered from its storage's snapshots brings back old copies of *all* disks, which agree with
each other. The shard went on, and the first send in each conversation reused an index unless a member had shown a receipt first. Honest servers so made a fork.

## Where the position is kept

| Option | |
|---|---|
| Wait for devices to show receipts | No wait is long enough, and each restart would pay it |
| The heads that witnesses already hold | They say nothing of a shard's log, so a restart would have to compare millions of conversations |
| The authority | Nodes are already connected to it, so it is the least code. But it usually lives on the same storage, and is rolled back with them |
| **Every witness** | Chosen. They are meant to be run apart. The authority names them to the nodes, so there is no setting to forget |

Each leader lodges its term and committed index before it gives a receipt. The node signs that, since a witness must not be able to close a shard. A witness keeps
one opaque record for each node and merges nothing. A revoked node's earlier word still counts, since the keys of lost hosts are revoked just before such a restart.

## When it is checked

Only a replica that is starting, and that finds a majority not serving, waits for it. A failover or the restart of one node therefore waits for nothing. The position is read *before*
the round of probes, and Raft keeps a committed entry in the best log, so an honest restart can never be found behind.

At first it looked only if it found *no* other serving. A reader who compared that with the manual's promise found the gap: two disks are rolled back, and the third replica never stopped,
but had been cut off and lacks the same entries. That is what recovering one of two sites looks like. `RolledBackTest` showed the shard going on.

The witnesses are dialled as the process starts, beside the opening of the store. The shard [waits for every one](bugs/bug-026-rollback-without-witness.md).

## Whose word counts

At first any node's did. So a gateway, which holds no replica, could lodge a far position, and close every shard at its next full restart, even years after that gateway was drained.
`RolledBackTest` showed it.

| Option | |
|---|---|
| Only nodes that store | A store could still close the shards of others |
| A majority of the replicas must say so | Followers would have to lodge too. It gains nothing, since one lying replica can already stop its shard |
| **Only the shard's hosts, by the placement on the disks that are starting** | Chosen. Whatever followed a snapshot was first committed under a leader of that snapshot's placement, so a later move hides nothing |

A shard that is made again has no such placement, and its earlier hosts may have been any nodes. So against an empty log every node's word counts. Closing an empty shard loses nothing,
and the log names the node. Raft itself trusts every node that is in the cluster, so this removes a lasting trap, and does not make a hostile node harmless.

## What remains

[The later entry](bugs/bug-026-rollback-without-witness.md) has the cases that were closed since, and those that cannot be.

## On real processes

Three local nodes were frozen while their folders were copied. A message was saved, and all were killed and started again, which closed nothing. They were then given the copies, with the authority down.
The shard closed, and after `cluster resume` a reader saw every message in order. A second trial moved the replicas to new nodes after the copy, and the rollback still closed every shard.

## A consequence

A shard that was added after the snapshot is closed as soon as it is made again, rightly, since members hold its receipts. `cluster resume` used to assume that new shards are open, and now adds more until enough are.
