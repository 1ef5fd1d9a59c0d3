# Streams and marks

## The problem

Two recoveries cost as much as the fleet, and not as much as what was lost.

- **A change of leader.** Each gateway asked for a replay, and its sends waited until that ended or a live push overtook it. One thread read and signed every change by itself, oldest first for all gateways together.
  So when one gateway had stalled and was 26,000 changes behind, nearly all the others waited for it: 0.2 to 4.9 s at the hospital's peak.
- **A change of gateway.** A device that moved asked every shard. Only a leader remembered what it had pushed, and a new leader remembered nothing, so it read each user's heads from the store: 50 to 90 µs each, and 80 to 330 µs to carry each request.
  A lost site made 1,701 such requests with 2 shards and 11,169 with 12, for about 750 devices. The pushes that had died with a gateway were guessed by time, with two margins of 50 ms.

## What a mark is

| Option | Verdict |
|---|---|
| A position in each push, and a vector of positions in beats | Designed first, and not built. It adds 9 bytes to a push and a frame every 5 s, and needs a print of the history to survive a rollback. Worse, a node that withholds one push moves the mark past it, and no honest node could tell. The first message of a new conversation would then stay hidden until the program restarted, since no witness is asked about a conversation that the device does not know |
| Stubs of every push at each spare's gateway | No request at all for a device that missed nothing. But it doubles dispatch and presence while all is calm, about 2 cores at a million devices by estimate, and has the same flaw under lies |
| **The digest of the device's heads, which a `Sync` already holds** | Chosen. It checks itself: a mark is accepted only if it and the answer's pushes add up to the user's heads in the store. Devices send nothing new, and a mark outlasts a restart of the program |

The price is that every replica must know each online user's digest.

| How a follower comes to know it | Verdict |
|---|---|
| Kept in the store for every user | No scan ever, but a new table and a migration |
| Indexed by another thread, from the present members | Wrong for a moment after a removal: the store is ahead of the stream, so the removed user's digest lacks a change and a device that lacks it too would be told that it is up to date |
| **One scan in the background, and then an exact update as each command is applied** | Chosen. A follower parses only the names of a conversation's members, and not its state |

Any entry other than a message used to make all members' digests unknown. With a change of members each second in wards of hundreds, most were unknown most of the time. Now only those who join or leave become unknown, and members who are asked for keys.

## Who serves a gateway

Only the leader does. Letting the replica in a gateway's own site serve it was weighed and not built: in one site it adds a hop to every delivery, since a follower must first hear that the witnesses have the commit, and every replica would sign.
Between sites it would save crossing bytes, and no time. Every replica has the stream, so trying it needs only that word from the leader.

A gateway's pushes are now strictly in order, so its position is one number. Those that are behind share a thread, which serves the nearest first, 256 changes at a time, and merges gateways that reach the same place.
Frames that are not in memory are made again under one signature. A gateway whose link holds 4 MB is simply left behind until it drains.

## Carrying the marks

One request to each shard is open at a time, and the next takes all the devices that came meanwhile, at least 10 ms later. That needs no window. A leader still does one look-up and one comparison for each device, as it does for its presence.
So the requests no longer follow the devices, but about 60 bytes for each device and shard do.

## What it replaced

`Replays`, `PushCursor`, `SyncSpread`, the replay at a takeover and the second one for latecomers, the lag that a node was thought to have, the loans of `PushMemory`, and a device's delayed sync.

## How it is checked

`StreamTest` runs two real replicas through handovers, full links, changes of members, imports and wishes, with marks from the past and marks that a lie has altered, against books of its own.
In the simulation `MarkAudit` compares every accepted mark with a listing from the store, under all its faults and lies.

## At full size

**The question.** With this and the [new rule for slow leaders](judging-a-leader.md), does a leader on a starved host still keep its shard, and what is then left of the slowest 1%? Only many machines lose their time unevenly, so it takes the hospital on 75 of them.

[That page](where-the-time-goes-with-streams.md) has the runs. The first showed a flaw: each link was charged all the output that waited for the witnesses, so a wait of about 70 ms sent every gateway to the thread that catches up. There were 123 such catch-ups with no change of leader, of up to 250 ms at the median. Each is now charged its share.

A model that had not written the code found another by reading. A kept frame held its whole change, recipients and all, and was weighed without them: 65 times too lightly in a ward of 10,000.

## What a cut asks of the shards

`health-system.json`, shortened, at a scale of 0.004 with 12 shards and 6 gateways, and the first leader's site cut off. One run on an overloaded machine, so only the counts mean anything.
In the 8 s after the cut, 793 devices were taken over. Their 10,028 marks went in 214 requests, and 15 of them needed a listing or a scan, though four shards had new leaders. Another 573 syncs went singly because somebody waited for them, and those now go with the rest.
0.6.0 made 11,169 requests in a like run. It was not repeated with 2 shards.

## What it costs during an upgrade

Below level 4, marks go singly and a takeover's syncs are no longer spread out. A device of 0.6.0 on a gateway of 0.6.0 gets no replay from a new leader, so a push that died with its old gateway can be up to 10 s late. Neither was measured.
