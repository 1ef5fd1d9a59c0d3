# A new device's first fetch

## The problem

A sign-in at a ward PC starts with an empty store. It read and verified all of its user's conversations at once, in the order of their
ids, so the newest was readable only when most of them were. The aim is 3 s with 500 conversations.

## What says which is newest

| Option | Verdict |
|---|---|
| The order of the kept heads | Up to an hour old, only 128, and a new phone has none |
| A time in each conversation's record | A new field on the path of every write. Not built |
| **How many entries the shard has stored since that head** | Taken. Entries' addresses already rise. Shards carry like loads, so ages compare roughly across them. A former member gets the age of their removal, and so learns nothing of what followed |

Nobody signs the age, so it decides only the order. After two minutes all that are left go at once, so that a relay cannot keep one
conversation waiting by listing others.

## Rounds

A round starts with four conversations. It doubles while it takes under 250 ms and four round trips, and otherwise halves, so a slow
browser stays responsive and a fast device soon takes hundreds. A kept head is checked, and becomes a debt, when its conversation is
taken up, whoever does that. The device is not caught up, and keeps no heads, while any conversation waits.

`BrowserSpeedTest#aSignInAtAWardPc`, slowed four times, five sign-ins each. The runs overlapped on a machine with a load of 70 to 120 on 32
cores, so the bytes say more than the times.

| 500 conversations | Newest readable | Bytes by then | All listed |
|---|---|---|---|
| All at once (8cb903ff) | 15.5-27.5 s | 3.4-3.6 MB | 22-40 s |
| Rounds | 2.6-3.9 s | 0.18-0.32 MB | 26-34 s |
| **Rounds, and the witness is not asked about those that wait** | 2.4-4.4 s, median 3.6 | 0.18-0.23 MB | 25-35 s |

With 50, it went from 4.4-7.9 s and 361 KB to 1.7-2.6 s and 58 KB. On a quiet machine the last row took 1.4 to 1.8 s with 500. Here its times are within the noise of the one before. It was
kept because a device otherwise asks the witness for the proofs of every head that it has lacked for 2.5 s.

Newest first had a trap. Stores rank by last change, so the oldest came out on top, and a sign-in would have kept those 128 heads. The newest
are now stored once more at the end.

## What is not met

Old conversations are still fetched, so a sign-in costs the relay what it did. Urgency and read marks are sealed, and a head shows
neither, so leaving one out could hide an unacknowledged urgent message. It would take a summary from the user's last device, sealed
like the kept heads, of each head at which nothing was unread or owed. A device that is closed part-way fetches the rest in no order.
