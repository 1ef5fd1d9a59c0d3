# One queue on a device

## The problem

A request waited in `pipe`, or in a command's look-up, before it reached the outbox. Another command of the same device could get ahead meanwhile.
Six classes (`PipeSights`, `LaterWords`, `LaterChanges`, `LaterAttention`, `LaterSends`, `UnsavedTags`) then worked out afterwards what had happened.
Eight known issues came from that, and two fixes had been undone: [one dropped a send in an outage](bugs/bug-overtaken-send-was-dropped-in-an-outage.md), and
[one gave the wrong patient](bugs/bug-pipe-vouched-for-a-patient-after-a-restore.md). `pipe` also asked the device's thread several questions for each line, each behind the last line's sync.

## The design

A request is given to the device as it is read: an address, a deed, and what its author knew. If it lacks nothing and nothing is ahead of it, it goes to the outbox in the same step.
Otherwise `RequestQueue` stores it. Whatever any process gives later for a conversation that it may mean is stored behind it, and composed only at its turn.
So this device's own sends are always earlier, and nothing has to work out whether they were.

| What a request lacks | Who supplies it |
|---|---|
| A role's or colleague's conversation, a cited message, the present members or title | The device. Any process can finish the request |
| Its file | The process that gave it reads the file at its turn, and the device uploads it |
| What a typed name means, for a command or a team call | The command looks it up while the queue keeps its place |

Work on a request is straight-line code that is run again until it has every answer (`Attempt`). Callbacks would have run in the middle of taking in entries.

## Options

| Option | Why not |
|---|---|
| Unresolved sends in each conversation's own outbox | A first call to a role has no conversation. And the code that moves sends after a restore would have needed new cases |
| Only keep places, and resolve everything in the command | Nothing would outlive the process, and a fast path for `pipe` would have been a second copy of the composing |
| Look titles up in the device too | `ConversationFinder`'s rules are the command line's own, and block. A kept place gives the same order |
| Store a file's bytes with its request | Up to 25 MB of plain text for each, which an erasure would have to find. A slow file still needs a place before it is read |
| Have queries keep places too, so that all of a `pipe`'s requests stay in one order | A `save`, or a `status` of a dead shard, would hold up a call |
| Let any process serve any request at once | An error would reach its giver as a notice, or not, by chance. Others take over after 3 s of silence, or at once if the giver has closed |

## Choices that have a price

- **Changes have no dates.** A tag that was made while this device was off must be replaced, and one that was made while the request waited must not. A device that is not caught up asks the relay as the request is given, and takes what it learns within 5 s as earlier.
  So it can replace a colleague's change from those 5 s, and one that needs longer to catch up can be refused needlessly.
  At first every device had those 5 s, and a stall of one second let a waiting tag replace a colleague's later one (`StalledTagTest`). Now a device that is connected and caught up takes all that it learns afterwards as later.
  That refuses a change whose rival was saved just before it, but had not yet reached the device. [The leader now tells a change's age](ages-of-changes.md), which replaces all this.
- **A file that is not read** would hold up a STOP for as long as its expiry. It fails after 5 s, if another process waits behind it. An upload is not cut short, so later sends in its conversation wait for it.
- **A giver that dies before its file is saved** takes its later requests in that conversation with it. Letting them go was the first idea. A bot repeats its requests after a crash, and the first would then have landed last, unmarked.
- **A removal beside an addition** that a colleague has overruled meanwhile is made without that addition. That is how things would stand had it not waited.
- **Duty and mutes** are in no queue. In a `pipe` they wait only for each other, at the authority, so `LaterAttention` had nothing left to do.
- **A failed tag** still needs remembering (`LastTags`), since nothing tells whether a program has read its answer. It now goes by address and by the tag's own outcome, which covers roles and used ids.
- **`withAge`** remains for the page and for Java programs, which upload first. Such a message waits in the queue until later words have landed, and declares them (`Overtaking`). The earlier fix waited outside the store, which is how it lost a send.
  A version that this device wrote needs no allowance for clocks, so the half second in which a waiting correction won is gone.
- **After a restore,** `seen` now counts in the part that was named, as it does without one. That made it safe to tell the device which patient a program knows, which ends [the needless refusal](bugs/bug-pipe-refused-after-a-restore.md).
  A program that keeps an old id and gives a successor's indexes is refused once the patient has changed.

As `RolledBackFoundingTest` shows, if a disk is rolled back unnoticed, a request that was cancelled while it waited can come back within its expiry. A folder that is known to be a copy drops them all, with a notice.

## Numbers

One node and one conversation, with 10 ms added to each of the device's syncs. Release 0.6.0 and this took turns three times, on a machine that was busy with other work, so the counts of syncs are firmer than the times.

| | 0.6.0 | Now |
|---|---|---|
| `pipe`, 200 sends given at once | 17, 18 and 19 a second | 226, 493 and 554 a second |
| Its syncs | 767 to 789 | 9 |
| `pipe`, 5,000 at once | Not run | 699, 889 and 972 a second, with 305 to 310 syncs |
| `send CONV -`, 5,000 lines, with the start | 5.7, 5.7 and 5.8 s | 6.8, 7.5 and 7.2 s |

A conversation has one run of 64 in flight, and each took about four syncs. That allows 1,600 a second at 10 ms.
`send -` is slower. The likely cause, which was not measured, is that its first 256 lines each keep a place and are stored twice, and that the next ones queue behind them.

## Wrong guess

That this would leave about 500 fewer lines. It leaves about 800 more, without imports and comments. The six classes, `WaitingCalls` and `PipeInput` were 1,100 lines in all.
But a stored request needs a format, a way to be listed, cancelled and reported, and rules for several processes, and none of that existed. Composing and changes of members only moved into the device.

## Tests

`RequestOrderTest` gives a simulated device 80 requests of 14 kinds through outages, power cuts and a colleague's changes. 100 seeds passed. Of 11 cases, 5 failed when nothing waited behind an earlier request, and 7 when `UndoesNothingSince` always held.
`HeldUpIT`, `OvertakenIT` and `PipeAfterARestoreIT` replace the seven scripts of the known issues, which showed their bugs before and do not now.
