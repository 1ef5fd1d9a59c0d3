# Which of two changes came first

## The problem

A tag must replace one that was made while its device was off, and must not replace one that was made while it waited. Changes carry no date.
[A device that was behind](one-queue-on-a-device.md#choices-that-have-a-price) took all that it learnt within 5 s as earlier, and a command all that it learnt during its look-up. Either could put the wrong patient on a conversation, or undo a removal.

## Options

| Option | Why not |
|---|---|
| Refuse whatever the device had not seen when it was given | A command's device is always behind, so the first `tag` after any colleague's would fail |
| The author dates each change | It changes two signed forms, and trusts two devices' clocks to agree within a second |
| The leader's time in the log or the receipt | A stored form and a clock that every replica must share, for a question about the last minutes |
| The device tells the leader how long it has waited, and gets an index | The question's own travel would move the cut later, which is the unsafe side |
| **Each replica remembers when it applied recent changes, and the leader gives their ages** | Chosen |

## The design

A request notes how far its device had got. A command notes that as it keeps its place, for each conversation that its name may mean. If another device's change lies after that once the device has caught up, it asks for ages with a `Read`. So the usual tag asks nothing more.

Every error falls on the side of refusing. A replica applies a change after it is saved, and the answer travels after the age is taken, so the age is too low. The device compares it with the request's age when the answer arrives.
Only spans of time are compared, and no two clocks. A slow answer could refuse needlessly, so the device asks up to three times while the round trip leaves it open.

A replica keeps the last 16,384 changes of its shard, in memory, and says how far back that reaches. After a restart or a snapshot that starts from nothing, and replayed entries count as new.
The founding counts as a change, so after a restore the earlier parts count as older only if the successor is.

The 5 s remain, for another reason. An age is the relay's word, and without a limit a liar could have a tag that waited two minutes replace a later one. It gains nothing that it did not have.

Both fields are optional, so they need no level. Under a leader of 0.6.0 a change is refused once if its device had missed a rival.

## The price

As before, a change that waits over 5 s for the relay is refused if its device had missed a rival, however old.
At first the question was put only at the request's turn, which also refused one that had waited behind a file.
