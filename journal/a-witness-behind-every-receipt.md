# A witness behind every receipt

## Problem

A leader lodged each commit with a witness before its receipt, unless none was linked or all were a second late. Three known issues came from those two escapes, each with a test: a rollback while the witness was down reused an index,
so did a send just after resumed memory, and a crashed leader's last entries were cut because no witness vouched for them.

## Decision

With two or more witnesses there is no escape, and chat waits if none answers. With one, chat goes on as before, or one small process could stop a hospital. A node that has yet to learn the list counts as reaching none.

| While no witness answers, the leader could | |
|---|---|
| Block its apply thread | Snapshots, stepping down and stopping all queue behind that thread |
| Step down, and let only replicas that reach a witness campaign | The one that reaches a witness may have the shortest log, and then nobody can win |
| **Stay Raft's leader, and tell its machine that it follows** | Chosen. It is *muted*: it replicates, and hands over by the usual rule. JRaft already stops and starts a leader within one term, so the machine needed nothing new |

These were weighed by reading, and only the third was built.

So there is one invariant: **a machine is told that it leads only while a witness has all that it holds.** Pushes, reads, replays and repeats all need a leading machine. Two could outlive the lead, as a read checked only before it began and a replay never did. Both now check after reading (`OverloadTest`).

`Clearance` holds the one number, how far receipts may go. Applying while the witness is asked would hold outputs against that number, and change nothing else here.

## Whom a restart must hear

Every witness whose answer could have let a receipt out. `WitnessModel` explores every execution of three entries, two terms and up to three witnesses, with one rollback, on the product's `WitnessRule`.
It is apart from `RaftModel`, which never lets a majority go back, and whose result it uses: until then the replicas are one log.

| Receipt after | Restart hears | Goes back | An index is reused |
|---|---|---|---|
| Any 1 of 3 | All 3 | Disks | Never |
| Any 1 of 2 named, of 3 | Those 2 | Disks | Never. So a shard may be given a few witnesses of its own |
| Any 1 of 3 | 2 | Disks | Yes |
| None needed | All | Disks | Yes |
| Any 1 of 2 | Both | Disks and one witness | Yes |
| Both of 2 | Both | Disks and one witness | Never |
| Both of 2 | (no restart) | Memory | Never with checksums. Yes without |
| Any 1 of 2 | (no restart) | Memory | Yes, if it reaches only the one that missed the position |

The model's list never changes. A restart goes by the list on its own disk until the authority answers, so it can miss a witness that was added since.

## Resumed memory

**A wrong first guess** was that withholding the receipt is enough. A resumed leader commits "give dose" at position 101, is muted, and then hears that 101 was lodged. Its log reaches 101, so nothing looks behind. And if it is behind, the closed shard serves "give dose" with a receipt. So:

- A lodged position carries the CRC of its command, at level 2. A replica whose log holds another there has been rolled back. This guards against accidents only, as Raft trusts its members anyway.
- A position that no witness answered for is forgotten. Sent later, it would replace the proof.
- The replicas tell each other how far receipts went, cut their logs there as they close, and rebuild their machines from snapshot and log.
- A node that has lost every link gives the other witnesses a second to answer after the first. Waiting for all would close the last row above, but then one dead witness would stop chat after any break in the network.

The tail stays if every replica restarts between its commit and the discovery, since how far receipts went is known only in memory. It also stays on a replica that runs 0.4.0. No real machine was resumed: a pause and a planted word stand in.

Both cases have a test in `ResumedMemoryTest` that is expected to fail. These fixes were reasoned through, and not built:

| Fix | Why not |
|---|---|
| Wait for both of two witnesses after every link was lost | A resumed node sees just what one does after a break in the network. So a second witness would make chat stop more often than one. A panel of three has no such gap |
| Store how far receipts went when a leader is muted, and cut there at a restart | Take disks that were copied during that outage, after which the tail got its receipts and the log went on. Rolled back, they hold the same mark and hear the same later position. The cut would then delete saved messages |
| Have witnesses keep every position's checksum, to tell those two apart | They keep one record for each node. This needs a new format and a rule for forgetting |

## A lone witness

Its lateness was measured by the clock, so a leader that was itself paused for a second excused a healthy witness for five. Each waiting shard also added the same wait again, and one prompt answer forgave everything, so a stuttering witness held up chat without end.
Lateness is now counted in the node's own ticks, and forgiven at a quarter of that pace.

## Not done

The simulation replaces Raft and the lodgements with a log of its own, so none of this runs there.

## Later

[The output is now held](holding-output.md) in place of the thread, and each shard has [a panel](witness-panels.md).
