# Losing a witness, and getting it back

## The problem

On [48 machines](three-sites.md#a-tenth-with-a-real-cut) deliveries took 5.8 s at p99 some 12 s after a site was cut off, and more when it healed. We blamed the lost witnesses' devices, which all dial others.
The code showed something larger. A bookmark meant something only to the owner that gave it. So when the second owner took over, it told *every* device of every conversation in those partitions, and the first did so again on its return.

## What changed

| Cost | Now |
|---|---|
| Two full listings | Each mark in a feed says how much of the receiver's own changes its sender had. The two owners agreed on all that has not changed since, so each can translate the other's bookmarks (`PartnersBookmarks`) |
| Even a listing of changes read all of the user's conversations from the disk | While over 1,000 users wait, the recent changes are indexed by user (`RecentChanges`) |
| Every session subscribed at every witness, though most of the 256 partitions have no shard | None does until the owner holds something there |
| The hand-back came with the relay's own recovery | It comes 15 to 30 s later, at one witness after another |
| Devices came within 250 ms, unless the witness was busy and no page was open | Each dials when its next exchange is due. That fills a round evenly, and delays no head |
| A device posted no removal until its listing was done | In a crowd it gets a first bulletin within 0.6 s |

**The lost tail.** The first owner may have told devices of a head that never reached the second. They would then never report it again, and only the full listing mended that.

| Option | |
|---|---|
| The reporter repeats its last reports | It may have gone offline |
| Each witness remembers its last notices | That does not help devices whose own witness was lost |
| **Notices wait until the second owner has acknowledged the commit** | Chosen. It costs them a round trip, and 300 ms at most. A bookmark that was given without it is not translated, and gets a full listing |

## Figures

`short-shift.json` at a fifth, without races or joins, with three witnesses. The serving owner was killed at 38 s and started at 46. The two builds took turns on an idle 32-core machine. The newer had the first, third and fourth changes, and [cheaper lodgements](witness-at-scale.md).

| | `81045b92` | Newer |
|---|---|---|
| Delivery p99 in the second of the kill, ms | 212, 308, 196 | 141, 199, 143 |
| The generator's lateness then, p99 | 46, 73, 49 | 30, 42, 32 |
| The worst later second | 175, 99, 123 | 114, 132, 95 |
| MB that witnesses sent in the whole run | 914, 935, 938 | 701, 705, 703 |
| The slowest change of members, s | 10.8, 7.9, 8.0 | **9.6, 10.4, 7.6** |

So on one machine the full listings had hardly delayed messages, and whether they were the cause on 48 is not shown. The last row was a surprise, and led to the other three changes.
With those, in one run at a tenth on a shared machine, the worst second was 120 ms and the slowest change 1.1 s. That is half the size, so it is no pair. The three were not timed apart, but for the index:
finding the changes for 100,000 users among 830,000 conversations took 8.5, 7.8 and 8.4 s of processor without it, and 1.0, 0.8 and 0.8 with it, in turn on a shared machine.

With the serving owner stopped for 60 ms of every 80, no second's p99 was over 56 ms (one run at a tenth with pages open, on a shared machine).

## A third of the health system

On 90 virtual machines at `e1f04863`, which lacked only the early first bulletin, a site was cut off for 25 s, once. From 12 to 21 s after the cut its witnesses' devices dialled others, and the worst second's p99 was 2.1 s.
The generator ran 0.6 s late, and lodgements waited up to 250 ms. Changes of members took up to 27 s. Two more changes followed, and **neither has been timed:**

- A crowd gives a silent witness up after 8 to 30 s, drawn by each device, in place of 12 to 24.
- A device with a removal waiting dials one more witness every 1.2 s, up to five. It used to try two, and then wait for a dial to time out, though a third of them were in the lost site.

## Leaving as fast as the others can take them

Those 8 to 30 s were the same for 201 devices as for 40,000, and a few devices waited 12 to 24 s. A witness can shake about 1,000 hands a second, so that is now the pace.

| Case | Now |
|---|---|
| A witness falls silent | Bulletins say how many devices it has. Each dials another after 7 s and its place in the crowd, which adds 23 s at most. It keeps the old connection until one answers, so a witness that was only late loses few |
| Pledges went into the silence | A device repeats to the next witness those that no later bulletin followed |
| A witness is stopped | It stops listening, and hangs up on 1,000 devices a second, or enough to end in 20 s. It serves the rest, and the nodes, meanwhile |

In `SilentWitnessTest`, one of the two cases of a head within 15 s and the case of the pledge failed before. `DeviceRoundsTest` has the stop, by a new call. **None of the three was timed in turn with the old code.**
In one run of `short-shift.json` at 0.04, one of three witnesses was frozen for 20 s, and another was later stopped, which took 3.8 s. There was no violation. Delivery p99 was 511 ms in one second, 10 s after the freeze, and 232 in one during the stop. The generator ran late in that run.

## Left

- With many thousands of devices on a silent witness, the last still reach another after more than 15 s (`SilentWitnessTest`, expected to fail). 40,000 handshakes keep two other witnesses busy for 20 s. Only a spare connection for every device would avoid that, at twice the sockets.
- A handshake costs a witness about 2 ms, on one of two threads.
