# Files were called saved in a place that was not the cluster's bucket

An independent check by a model lost saved files in three ways, while the status said "Healthy": under a share that was unmounted, in the old bucket after a move that overlooked one node, and at a leader's mistyped address.

## Cause

A node claimed any empty place, once in its life. It compared buckets only with the leader, by a mark that never changed, and that every copy had too.

## Fix

| Check | What only it catches |
|---|---|
| The bucket has the identity that the map records | Every node starts on the same empty folder |
| It has the latest marks of most of the meta group | A copy, which has the identity too. Two buckets cannot both have a majority |
| It has this node's own last mark, before and after each write | A share that goes between two marks |

The first design had the identity alone, and would have missed the overlooked node. Comparing with every node was rejected, because gateways do not hear each other, and one slip would stop all files.
Release 0.5.0 ignores the new objects and fields, so this needs no feature level. Its nodes are still judged by their old mark. Until most of the meta group has the setting, files go to the nodes' disks, and move later.

## Cost

Two small reads for each write or deletion. Each node makes one write and up to five reads every two seconds in each bucket, with three replicas. The manual's figures for photos were measured before this.
A node that starts takes no file until it has heard most of the meta group.

## Test

`OwnedBucketTest` swaps, empties, moves and rehearses on a bucket for 300 seeds. Whatever was called saved must be in the real one.
