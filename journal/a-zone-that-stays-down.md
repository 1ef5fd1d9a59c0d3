# A zone that stays down after a power cut must be waited for

## Claim

Take three zones, each with any number of replicas and keepers, and no storage outside them. No protocol has all of these:

1. **One zone may be lost.** If two zones run and reach each other, a message gets a receipt in the end, though the third has stopped at any moment.
2. **Old disks reuse no index.** No index gets two receipts, though the disks of one zone go back to copies from some earlier moment.
3. **A power cut heals without one zone.** If all lose power and two zones start again, a message gets a receipt in the end, in the same conversation at its next index, with no operator.

The promise that we keep is stronger than 2, since the other zones' nodes may go back as well.

## Assumptions

- A server that starts knows only its disk, its clock, fresh random numbers, and what others tell it. It has no counter that survives a rollback of its disk.
- A disk can be copied at any moment, and the copy is what a loss of power at that moment would have left.
- Nothing bounds how long a server stays down.
- The sender of a message and whoever saw it may stay offline, and so tell nobody.

## Proof

Take any run up to a moment *t*, at which the next index of some conversation is *i* and nothing is on its way to it.

**World B.** At *t*, zone 3 loses power, and zone 1's disks are copied. Ada then sends *a*. By 1, zones 1 and 2 give it a receipt at *i*, by some moment *u*. Ada goes offline, and zones 1 and 2 lose power. Zone 1's disks are replaced by the copies. At *v*, after *u*, zones 1 and 3 start, and Ben sends *b*.

**World A.** At *t* all three zones lose power. Ada sends nothing. At the same *v*, zones 1 and 3 start, and Ben sends *b*.

At *v*, zone 3's disks are in both worlds what the loss of power at *t* left, and so are zone 1's. The clocks agree. Zone 2 and Ada are silent in both, and Ben has heard nothing since *t*. So every run of zones 1 and 3 and Ben from *v* on in A is also one in B, with the same random numbers.
By 3, one of them gives *b* a receipt at *i*. In B that is the second receipt for *i*, against 2. ∎

## What does not escape it

| Idea | Why not |
|---|---|
| Zones 1 and 2 first record that zone 3 is gone | Zone 1's record goes back, and zone 2 is silent |
| A lease, or a wait of any length | *v* is as late as we like in both worlds |
| Zone 3 notes when it lost power, and zone 1 too | Both say *t* |
| More keepers in the three zones | The proof does not count them |
| Go on in a successor, and so use no index again | That is safe, and is what a restore does. But it closes every conversation after an honest power cut, and may hide a removal |

A fourth place that stores, a counter in hardware, or a person who knows what happened each break an assumption. So an operator may vouch for it: *no disk of the running zones was put back from a copy*. That is `cluster vouch`.

## The same for one server

Let some set *R* of keepers be enough for a receipt while the others are cut off, and let all of *R* but one keeper *k* be in one zone. Put *k* for zone 2 and that zone for zone 1 in the proof, and let every node's disk go back. A restart must then wait for *k*.

So a restart can do without any one keeper only if every receipt is on two keepers outside each zone. If a zone may also be lost, each zone needs two keepers, which makes six. And two witnesses alone can then not give a receipt.
