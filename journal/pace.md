# When a shard proposes, and which tries are checked

## The problem

At a quarter of the hospital on separate machines, with a proposal every 5 ms, about a fifth of the relay's CPU was paid for each
proposal and not for each message (estimated from the profile): three syncs, the Raft round, a signature, and a push that wakes
every gateway. Proposing less often is the one lever that removes all of those together. But p99 comes before cores.

## What the tail is made of

Wards are one message in a hundred and two fifths of the deliveries. About a tenth of theirs lose a race and pay a second round
trip, and those are the p99. So the rest have about a round trip to spare.

| Variant | Delivery p50 / p99 | Wards' p99 | Directs' p99 | Verdict |
|---|---|---|---|---|
| 10 ms; wards at once | 30 / 47 ms | 49 | 41 | |
| 20 ms; only runs that lost a race at once | 40 / 54 ms | 56 | 52 | Rejected |

These are one run each of `failover.json --scale 0.1 --light` with a 25 s peak, on a shared machine. Against the gateway threads'
CPU, which did the same work in both, the second saved 18% of the stores' side, or 7% of the relay.

The guess behind it was that only losers need hurry. But a ward's message that waits keeps its race open for longer, and the loser can no
longer relink on seeing it. So wards and losers both skip the wait.

The wait for the others was then 16 ms. On separate machines a direct conversation's p99 came out above a ward's, 85 against 80 ms:
a new conversation's first message waits behind its founding, and so paid the pace twice. Foundings are now hurried, and the wait is 12 ms.

The wait grows from 4 ms only while it gathers something, so that a bot which sends one message after another does not pay it.

## A relay that is short of CPU

`dense.json` on 4 cores did not slow down gradually: it fell over, and its hottest conversations then waited 20 s. Two loops fed
each other.

- **Late answers were blamed on the senders.** The relay's own queues made them miss their deadlines. Each miss cut a plan, so that all
  behind signed again, and earned a penalty that outlasted the stall. One run had 15,000 cuts in 35 s.
- **Every try was checked.** At 2.6 signatures a message, checking them was 29% of the relay.

| Change | Seen |
|---|---|
| A fixed deadline of 265 ms in place of 46 | An eighth of the cuts. Not kept: a mute member would cost a ward that much on an idle relay |
| **The deadline grows with the time that commits take** | With the two rows below, about 300 cuts in 70 s of a rate that rose to 12,000 a second, all of which were saved |
| **While commits are slow, batches gather for as long as one takes** | |
| **The gateway leaves a likely loser unchecked, and the leader checks it if it lands** | Checks fell to 14% of the relay |

The leader could check every run as it lands, with no guessing. That puts 40 µs a message on a shard's one sequencer, and 12 ms in the
middle of a race of 300. So the gateway still checks a run unless that connection's last one in the conversation lost, or it answers a second
offer for the same run. A device can so move a run's checks to the leader only by losing a race first.

In the hospital, where a message takes 1.0 signatures, this saves nothing.

## Not built

| Idea | Why not |
|---|---|
| Holding a busy connection's pushes for up to 20 ms, to share a write | 5% of the relay on `dense.json` (computed), for a fifth of its allowance of delay |
| Lining up all shards' proposals on one clock | It helps only where several shards share a machine, and makes their syncs collide |
