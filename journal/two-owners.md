# Two owners for each conversation

## Problem

One witness, chosen by shard modulo their number, held a conversation's removals, holds, foundings and datings. On real processes with three witnesses
and one stopped, a removal in a ward that it owned ended with status 4 after 17 s. A restore could then undo it. Adding a witness moved most
conversations, with no handover. And a removal's question shared a link with all reports, and was failed unsent when that link was full.

## Who owns what

There are 256 partitions, by shard. The rules were computed, not run. Witnesses are dealt to three zones in turn.

| Witnesses, shards | Most shards served by one: rendezvous hash | Taking places in the list's order |
|---|---|---|
| 4, 8 | 3 | 2 |
| 15, 30 | 7 | 3 |
| 90, 180 | 6 | 3 |

Shards are too few for a hash to even out. So each witness in turn takes places from the most loaded before it (`Pairing`). Under both rules the
90th takes 5 of the 512 places, and nothing else moves. The first try took from anyone who was ahead so far, and left witnesses with 2 to 8 places. Taking only
from those above the fair share gives 5 or 6. The price is that order matters: taking one out of the middle moves much.

Partitions by the founding's hash would be even for any number of shards. But devices of 0.4.0 go by the shard, and a later change may want each shard to have its own witnesses.

## Keeping the two level

Only the last was built.

| Option | Why not |
|---|---|
| Copy only removals and rulings | A join needs signed heads, a dating needs heads, and every answer needs seats |
| Send every report to both | Nobody would know what one had missed, so it needs the feed as well. Both would check every redundant report |
| A new owner fetches from the old one | Someone must remember every earlier list, and a new machine knows none |
| **Every witness offers every other a feed of what that one owns** | |

A feed starts from a bookmark, as a device's listing does. An unknown bookmark means everything, so a missed write, a lost disk and a new owner are one
case, and a witness that is off the list hands over too. A copy only adds. Heads that the sender lacks are sent back, because devices prove only what the serving
owner holds, and a fork's two sides may each have reached one owner.

## What one answer is worth

The plan was: one owner's synced answer makes a change done, and readers merge both, and say so if one is silent. That alone is **less safe than one owner**.
B is down, A confirms a removal, A goes down, B returns, and a restore undoes a removal that was called done. So an owner that has not heard the other out
since it started marks its answers (`Standing`), and devices after a restore take that as no answer. It still confirms new changes.

An owner that was only cut off cannot tell that from the other's death. To wait in that case would be to stop whenever one witness is lost. So devices go on, say so,
and keep asking. Erasing a device's own copies cannot be undone, and waits for both.

Merging datings by union was wrong too. An owner that was down dates a revocation when it returns, with later heads. Either owner's absence would have given a lying relay
that opening. Each dating now says when it began, and the later counts only if the earlier has no heads (`MergedDatings`). A wrong clock picks one owner's word, which is what there was before.

## Wrong guesses

- Pledges first went with the reports, and on by the feed. They were lost in the 6 s before a dead owner was missed. They now go to both.
- With two owners a removal still waited when the device's *own* witness lost power: 12 s or more of silence, and then a first bulletin that waited for the dead
  one's listing. A device now dials another after 2 s, for changes only, since readers come in crowds. A first bulletin does not wait for a silent owner.
  At first that was judged only as each listing arrived, so a device that came just before the owner was missed still waited. It is now judged again at that moment.
- Devices knew only the witnesses from their enrolment, so added ones helped only while the authority was up. A bulletin now carries the list's fingerprint.

## Measurements

`brief-shift.json` at 0.03, with three witnesses and three shards and no rehearsal, in turn on a machine of 32 cores. Its host was busy in the first two pairs. Each run had 16 measured changes.

| Pair | Witness cores: before, after | A change of members, p50 and most, in ms: before | After |
|---|---|---|---|
| 1 | Cut off at 200 s, 1.16 | | 108, 221 |
| 2 | 1.09, 0.95 | 143, 182 | 100, 139 |
| 3 | 0.77, 0.99 | 134, 195 | 100, 145 |

In the one quiet pair the witnesses cost 29% more. Each conversation is also stored twice. A starved witness was not timed.

At 0.02, on an overloaded machine, one witness was killed at the peak and started again with no heads. It had copied its share of 12,428 conversations 6.6 s after it began to listen.
Changes took 0.7 s at most, and there was no violation (one run). A cluster of 0.4.0 was rolled and raised, and each witness in turn stopped and emptied: all nine removals ended with 0.

## Left

When both owners are down or empty, the limits of a single witness return. Three tests that are expected to fail show them. For one, a ward that was continued
by hand and splits, a device could refuse sends in the continuation once it knows of both. That is safe only in [a narrow case](split-by-a-restore.md). A member who was left out of a long-lived
continuation could found the rival, and so close the true ward.
