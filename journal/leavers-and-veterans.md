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

The first commands after her first fetch cost more, up to 7.9 s, for a reason that was not found.
What is left at rest is reading every head at the start, and hashing them for the first sync. Those digests would have to be stored.
