# Sends behind a takeover

With [a million devices](the-whole-health-system.md), the first eleven seconds of a site's cut were spent at gateways' turnstiles. The logs were gone, so we read the code and built a model.

## The likely cause

Sends and syncs have windows of their own, but share the leader's link thread, and both shrink when probes come late. A window of sends keeps room for 4/3 of its last calm rate.
A takeover raises a gateway's rate by half, or doubles it. So while syncs kept probes late, the sends of the moved devices were held back as a surge.

## Options

The model had the real `Turnstile` and `Window`, and one shard with one queue that serves 30 requests a millisecond. Sends rise from 4 to 8 a millisecond as 200,000 syncs arrive.
The path takes 30 ms, and up to 80 more at random. It was thrown away, and `TurnstileTest` keeps three of its cases in small.

| Sends' wait at the turnstile, p99 in ms; seconds until the last sync | 54 event loops | 150 | 150, and a shard that serves only 12 |
|---|---|---|---|
| As it was | 3,147; 8 | 3,061; 8 | 13,454; 33 |
| Syncs always aim at a queue of 20 ms, and sends at 80 (`a2328bfe`) | 0; **26** | 192; 12 | 8,324; 48 |
| Syncs' windows halve while sends wait | 299; 9 | 651; 10 | 9,620; 49 |
| A takeover scales the sends' calm rate by the devices gained | 260; 9 | 1,073; 9 | 9,683; 43 |
| **Both of the last two** | 126; 9 | 619; 9 | 3,398; 50 |

We first took the second row, on a test with no jitter. In `health-storm.json` at a third, on virtual machines, the median catching up rose from 11.6 s to 18.5, and syncs stood for half a minute beside a calm relay.
The two builds had other differences, and the first run never finished. Aiming at 20 ms only while sends wait failed too: a crowd's first probes already meet its queue, and take that for the path.

**The price.** While no send waits at a turnstile, syncs again fill a shard's queue to about 80 ms, and sends pass through that queue.
The second row's test allowed 80 ms of sends to be outstanding. The chosen design leaves 104 there, so that test now [allows 110](tests-that-asked-less.md). Two others have twice the rate, and allow 230 and 310 ms where the old code leaves 1,950.

**Left.** With jitter of up to 200 ms, every variant keeps sends waiting for seconds at 54 loops or fewer, and the chosen one then also slows the syncs, from 18 s to 42.
No window falls below eight requests, so many gateways can still fill a weak shard, as the last column shows.

## Other changes

None of these was timed by itself.

| Change | Before |
|---|---|
| A takeover's pushes are replayed off the link thread | It looked up 200,000 devices there, under the publisher's lock, while Raft and the beats waited |
| A gateway forwards sends once new pushes overtake its replay | They waited for the whole replay, up to 2.5 s at a million |
| [The three remedies that had been left out](what-a-cut-still-costs.md#remedies) | |

## The devices that "thought themselves up to date"

`bench` gave that cause for 603 deliveries at a million. It stopped counting at its deadline, but asked each device what ailed it only later.
So one that caught up in between got that label, and so did one whose pushes lay unread in a late worker. The first now has a cause of its own, and still counts as unfinished.

| `health-storm.json` at about a hundredth, on nine starved cores, once each | "Up to date" |
|---|---|
| With no fault at all | 7,190 |
| With a cause for sends that were saved in the last second, which was our first guess. None had it | 133 |
| With a site cut off too, and the devices left running for 45 s after the end, with no new sends scheduled. They were shown 82,320 late | **0** |

In the simulation, a last message was sent around the start or the end of 2,239 cuts of a gateway, a leader or both, with the recipient deaf to its witness. It always came, within 3 s of the later of the send and the healing.
`LostNodeTest` keeps 40 of them. So lateness explains what we can reproduce. The 603 themselves cannot be examined.

Reading found one narrow way to lose a push until the next message or sync. A gateway's tick could follow a leader over a new link just before the gateway had named its devices there,
so the leader could answer a sync and not yet push to that device. The link now counts only afterwards (`ShardRouteTest`). We never saw it happen.
