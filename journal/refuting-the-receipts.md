# An attempt to refute the proof and the design for receipts

A model that wrote neither of them tried to refute [the proof about a zone](a-zone-that-stays-down.md) and [receipts in one round](receipts-in-one-round.md).
It read them and `KeeperModel`, and looked for places where the model assumes more than the rules say. It explored no new state space.

## The proof stands

No way round it was found. A protocol that draws random numbers does not escape, since both worlds allow the same draws. Devices that keep receipts, a bucket that a receipt waits for, and a disk's own count of hours each break a stated assumption.
The count of six keepers follows too.

## The design does not stand as it is written

The servers do not use it, so none of this is a fault of the product. The first three were replayed with `KeeperSteps` in a throwaway program, and each gave an index out twice. The rest were only reasoned. There are three keepers unless it says six.

### 1. A checksum over the term is too short (rule 2, step 1)

In the model a checksum names the whole log. The rules say that it covers one term, and after a rollback one term can follow two histories.

1. Leader 0 commits *a* at index 3, and lodges nothing. Replica 1 is elected in term 2, and commits its opening. No word of term 2 leaves.
2. Replicas 0 and 2 are resumed from before *a*. Replica 1 is resumed from now, and is cut off.
3. Leader 0 commits *b* at 3. Replica 2 is elected in term 2 again, opens with all three keepers, and gives *b* a receipt.
4. Replica 1 is elected in term 3. Its entries of term 2 equal replica 2's, so it holds the keepers' mark. It opens, and gives *a* a receipt at 3.

With the model's own checksum step 4 is refused. **The checksum must run over the whole log,** and so be stored in snapshots.

### 2. A restart must go by what its fence returns (rule 4, step 2)

The rule reads, tests, fences and writes back. The model does all that in one step. One old disk is enough:

1. Leader 0 commits *a* with replica 1, and its late word is on its way. Replica 1 restarts from a copy without *a*. Replica 0 is cut off from the other two.
2. Replica 1 reads the keepers. None has *a*, so its log passes.
3. The word arrives, and *a* gets its receipt.
4. Replica 1 fences, and writes back what it read. A higher ballot replaces any word, so *a* is gone from the keepers, and *b* gets its index.

**The first reading may only decide whether to try.** The test and the word that is written back must come from the answers to the fence.

### 3. Doubt must outlast a restart (rules 4 and 6)

The model has one flag for all nodes, which no crash clears, and never mixes old disks with resumed memory.

1. *a* gets a receipt with keepers 1 and 2. All the nodes are resumed from before it, keeper 1 is emptied, and keeper 2 is cut off.
2. Replica 1 restarts. The other two serve, so rule 4 asks no keeper. It is a new process, so rule 6 does not apply.
3. It is elected, opens with keepers 1 and 3, and gives *b* the same index.

Today `Readmission.isAnyWitnessed` stops this, and the rules leave it out. **A replica must start in doubt,** unless a replica that has none vouches for it.

### 4. Doubt must end for each shard by itself (rule 6)

The rule speaks of a node, the model has one shard, and a word is of one shard. After step 1 above, let keeper 2 answer for a moment, in which all three accept a word of a shard that had no message since the snapshot.
The node stops doubting, and the other shard then reuses its index with keepers 1 and 3.

### 5. Two restarts can choose one ballot (rule 4)

Each replica settles by itself, and `Kept.fence` accepts an equal ballot. Of six keepers, two replicas can hear different fives, choose the same ballot and write back different words.
If one is a tail that a later opening left out, and the other is further, whoever reads both takes them for rivals and refuses an honest log. That stops a shard and reuses nothing. **A restart's ballot must be its own,** for example by the replica's number.

### 6. The bound on terms is unchecked, and can stop a shard for good (rule 5)

The leap is long enough if the bound is kept, since a restart hears of every term that a quorum has fenced. But no step of the model keeps it: its budgets are just smaller than `TERMS_APART`.
Elections go on while the keepers are away, and fence nothing. Once they reach the bound nobody may campaign, and only a leader or a restart fences, so the keepers' return changes nothing. **A replica at the bound must be able to fence without leading.**

## Six keepers weaken a promise

[The guarantees](../docs/guarantees.md) say that chat goes on without the authority and without any one witness. The design admits that it would stop without both. It leaves out two more cases, which `Quorums` confirms. With the authority's hosts down and all three witnesses up:

| | Today | With six |
|---|---|---|
| Most nodes restart | Chat goes on | It waits for two of those hosts |
| The nodes lose their links, and one witness restarts | Chat goes on | It waits for one of them |

A panel that changes back to three helps only if a leader has the time, and a power cut gives none.
