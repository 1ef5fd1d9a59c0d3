# Chunks that no message cites

A file's chunks are saved before its message, so that the message is never more durable than the file.
In 0.1.0 a chunk that no message went on to cite stayed for good. No chain showed it and no admin could
erase it, and one device could upload 16 MB a second.

The rule to keep is that a saved message never lacks a chunk. Three things make that hard. A send may be
pending for a year. A 0.1.0 program may name a chunk inside its ciphertext without citing it to the relay.
And during an upgrade, old and new replicas must land the same runs.

| Option | Why not |
|---|---|
| Each replica deletes old uncited chunks by its own clock | A pending message then lands without its file, and one wrong clock loses data |
| The state machine rejects a run whose chunks are missing | An old replica would land that run, and the shard would diverge |
| Delete every uncited chunk | Loses the files of programs that never cite |
| Evict a user's oldest past an allowance | The same loss, sooner |

What was chosen:

- Only a chunk that its uploader marks as a *draft* is ever discarded. `Attachment` marks its chunks, and
  `send` cites them whichever way the message was built.
- The leader finds drafts over 30 days old, checks them against the citations that every release records,
  and proposes the discard as a compare-and-swap on the conversation's head. It proposes none while a run is
  under way there, and turns away runs with chunks until the discard is applied. Afterwards a marker rejects
  any run that cites the chunk. So a wrong clock can fail a send, but cannot lose a saved file.
- Frozen conversations and restored shards discard nothing: members may hold entries that cite the drafts.
- An allowance of 4,096 uncited chunks bounds those who mark nothing.
- The files are rewritten only once an eighth of them is discarded drafts. Doing it at each discard, as an
  erasure does, would keep a large shard copying itself all day.

`DraftsTest` runs each order of events. Left open: a member can still fill a disk in plain sight, with messages
and cited files, or with wrapped keys. A conversation that never pauses may put off its discards.

## After a restore

An entry is handed back without its citations, since no receipt covers those. So its file counted as uncited, in a shard that discards nothing, and no order erased it. `RestoreTest` showed that.
A program that kept the old conversation's id also went on uploading there for good, while its messages landed in the successor.

| Option | |
|---|---|
| The device that hands an entry back reads it, and cites its chunks | It may lack the key, a program's own format hides them, and what was handed back already would stay |
| **An order that covers all of the old part also takes its uncited chunks** | Chosen. Retention is then late by the age of the backup at most, and an order that covers less still erases the file's key with its message |

That would also have taken the file of a message that waited through the restore. So uploads now go to the newest part, and a sender copies there any chunk that its saved message took from an earlier one.
If the sender stops before that copy is done, the file stays readable in the old part until all of that is erased. A part that is wholly erased takes no more chunks, so a late device cannot bring a file back.
