# Thousands of leavers, and thousands of conversations

## Leavers

After 5,000 of a ward's 10,000 members had left, the next send took 57 s. The first guess was the cost of 5,000 entries. Most of it was waiting: revocations go 64 to a run, and before each of the 79 runs the device drew a new random turn among thousands of rivals, about 0.7 s.

- The device that wrote the last change of the roster now goes on at once, while no epoch is open. One whose run only repeated another's draws again, or two devices would repeat each other to the end.
- While leavers are due to be removed, a revoked device that has never written in the ward is passed over. It has no entry that could be vouched for, and once its user is out it can write none. If the user stays, it is recorded after the removal and before any message.

| Leavers, none of whom had written | 0.6.0 | Now | Entries before the message, now |
|---|---|---|---|
| 1 | 5 s | 2.9 s | 2 |
| 500 | | 2.5 s | 2 |
| 1,000 | 14 s | | |
| 5,000 | 57 s | 5.7 s | 3 |

Each is one run on a busy machine, of a whole `send` command. The last took no more of the device's processor than the first, 5.6 s against 6.4. Leavers who have written still cost an entry each.

## One send among 50,000 conversations

`send` summarised every conversation to learn one stored title, and by title did so again to see whether a role has that name. It now reads those with that name, and those with roles.

| Processor time and memory of the last of three commands | |
|---|---|
| A new user, in the two runs | 1.7 and 1.4 s, 143 MB |
| 5,000 conversations, by id or title | 1.8 s, 147 MB |
| 50,000 conversations, by id | 2.2 s, 224 MB |
| By title | 2.0 s, 201 MB |
| 50,000 on 0.6.0, by id | 7.2 s of wall time, 853 MB |

The first commands after her first fetch cost more, up to 7.9 s, for [three reasons](#the-veterans-first-commands).
What is left at rest is reading every head at the start, and hashing them for the first sync. Those digests would have to be stored.

## The veteran's first commands

A profile showed three causes. Times are of whole `send` commands at 50,000 conversations, on an overloaded machine, where a new user's took 0.9 to 1.7 s and about 1.8 s of processor time.

| Cause | Change | Before | After |
|---|---|---|---|
| The first search by name read every view to label it, which was half of the device's work | A view is labelled as it is stored | 7.4 s | 4.8 s |
| Progress with the witness was used only if no entry had been stored since. So beside a running `pipe` or page, each command had all conversations listed, and waited 2 s at its end to compare them | The progress counts entries in 8,192 groups, and only a group that has grown is reported again. It is saved every 10 s, since most programs are killed | 4.1 and 5.1 s | 1.4 to 1.9 s |
| A witness lists 20,000 conversations. The device reports the rest, and a busy witness does not answer what it knew. Later commands repeated those, 2 s at a time | With over 1,024 unanswered, the next process has all listed | Twelve commands of 3.5 to 5 s | One of 5.4 s |

A fork that a process finds adds no entry, so those are counted apart, and progress that missed one is not used.
Letting a command's own conversation go ahead of the listing was designed and dropped: `status` takes any answer to mean that all reports have gone.

**The aim of a quarter is missed.** At rest her `send` takes 1.6 s and 2.3 s of processor time, against 1.1 and 1.8. That is reading and hashing every head.
After a listing it takes 2.1 and 2.8, since the 30,000 that were not listed are kept in one note of 1 MB. The witness takes 64 of them in a round, so that lasts for about 40 minutes online (computed).

## Where the leavers' time goes

The departures that are due were worked out dozens of times for one send, and are now kept until the roster or the list changes. In turns, three sends after 5,000 leavers took 5.1, 4.8 and 4.3 s before and 4.9, 4.3 and 4.4 after, with 5.9 and 5.4 s of processor time on average. An ordinary send there took 1.2 to 1.9 s, on the same overloaded machine. **So the aim of 3 s is not shown.** One run's timeline:

| After connecting | Seconds |
|---|---|
| Fetching and checking the revocations | 0.5 |
| Waiting for its random turn | 1.3 |
| Two removals | 0.7 |
| Checking 5,000 certificates, and wrapping to each | 0.7 |
| The epoch and the message | 0.3 |

The turn is the largest, and is the same for one leaver. It allows for half of the members sending at once, each with 400 KB of departures. A shorter one in a quiet ward would have to be shown safe for a crowd that returns after an outage.
