# One position for a bot

## The problem

A bot that followed all its conversations resumed from an index for each. At about 14,000 those no longer fitted a line of `pipe`, and without them it was given all history again.
Each conversation also had a thread and a listener, and every change queued a task for every listener. At 20,000, following took 73 s where fetching took 24.
Webhooks and HTTP needed a position too, and should not get one of their own.

## The design

A device that is asked for events keeps a log of the order in which it gave them (`EventLog`). A page of it is a few rows, each a kind, a conversation and a range of indexes. A position is a page, an offset in it, and a random number that was drawn for that page.

- **The log points, and holds no words.** Messages are read from the store when they are given, with their marks as of then. So an erasure has nothing more to find, and an old position never shows a withdrawn dose as standing.
- **It grows only while a reader waits at its end,** by at most 256 entries of a conversation at a turn. What is new is found by comparing a stored `Logged` with the view, and not by what listeners were told, so no crash loses any.
- **Only what the device holds is logged.** History is fetched first, so a reader of the log does not wait for the relay, and a conversation that is stuck holds up no other.
- **A start looks only at views that have changed** since the last revision at which nothing was left to log.
- **The random number** is for a folder that was put back. Its log would grow again under the same page numbers, and an old position would silently skip events.
- A change to the user's own alert is the one thing that cannot be found again from the views. `OwnAlerts` logs it in the step that finds it.

Pages are encrypted notes, so the store's schema is unchanged and every kind of store has them.

## Options

| Option | Why not |
|---|---|
| A longer line, or the indexes in a file | The bot would still store and send 50,000 numbers, and a webhook's receiver has no use for them |
| A named consumer, whose indexes the device keeps | The bot could not store its position in the same transaction as its work, or go back |
| The views' revision as the position | It says which conversations changed, and not from which index |
| SQLite's row numbers of entries | Backfills, joins and restores store entries out of their order |
| A position of the relay's, such as one for each shard | Keys that come late, alerts and warnings have none there, and it would be the relay's word |
| Log in the step that takes entries in, in every process | No look at the start, but a hook on every device's hottest path. And a newcomer's million old entries would lie ahead of every other ward's news |

## What it costs

- A page for each step in which there was news, of about 100 bytes for a lone message, for ever.
- One more sync for each such step.
- Warnings are given once. Those that come and go, such as a wait for a witness, are no events, and `status` has them.
- With `positions`, a new device now fetches each conversation from its start.
- A conversation's first events are its whole history. There is no "from now", since the log's end is not the present until all has been logged.

## Numbers

Three nodes and three witnesses on one machine of 32 cores, at a load of 120 to 190 from other work, so the CPU seconds are firmer than the times. Each conversation had one message. Single runs of `pipe`, with its start and its compiler.

| Conversations | 5,000 | 50,000 |
|---|---|---|
| An empty device fetches all, and lists them | 15 s, 27 CPU s | 65 s, 79 CPU s |
| The same while following all | 12 s, 32 CPU s | 55 s, 76 CPU s |
| It resumes from one position, with 2,000 new messages in as many conversations | 8.9 and 8.0 s; 27 and 22 CPU s | 15 and 23 s; 24 and 24 CPU s |
| It fetches those without following | 13 and 15 CPU s | 16 and 16 CPU s |

Each resume gave exactly the 2,000. Reading 50,600 messages of 22 conversations over HTTP, 1,000 at a time, took 3.7 s, and 2.4 s from a log that was already there.

`EventsTest` reads through power cuts, outages and a restore, with batches of one to three and answers that are dropped. 40 seeds passed.
