# What one message costs the witnesses

The hospital's witnesses took 9.2 cores and wrote 224 MB/s. The targets were 3 and 30. **Both are missed.** What is written for heads fell to about two fifths, and the cores hardly moved.

## The count

`short-shift.json` at 0.08 with one shard and three witnesses, 3,200 messages a second, on a shared machine. One run. Shares are of the witnesses' 0.77 cores, without the compiler.

| For one message | Sent | Checked | Written, at both owners | Share |
|---|---|---|---|---|
| A pledge | One frame of 125 bytes, and on to both owners | Nothing | 330 bytes of RocksDB's log, and as much in each flush and compaction | About 13% |
| Reports | 1.4 of about 620 bytes. On busy hosts 2.3 to 3.5, and all but one are repeats | About 25 hashes each. A batch's signature was already checked only once | | About 22% |
| The second owner | One of them again | The same again | | 10% and its reading |
| The record | | | 1,300 bytes whole, and as much copied: 5.2 KB | 7% |
| Notices and bulletins | 16 notices, 1 KB in all, in 0.8 bulletins | | | 13% |
| Lodgements | | | 0.4 KB | 24% |

The disks took 5.9 KB a message. Nearly all of it was the table's log, and not RocksDB as we had assumed. No function had over 7% of the samples, and the first two were `send` and `fdatasync`.

## Two designs

| | Make today's protocol cheap | Audit each shard's log, as in certificate transparency |
|---|---|---|
| What goes | Repeated reports, and logging what has not changed | All reports, and their judgement |
| What stays | Pledges, bulletins, lodgements, and one report at each owner | Pledges, bulletins and lodgements, which are half of the cost. Each owner still updates a record for each message |
| Cores for the hospital, computed | 6 to 7 | About 5, and the stores would feed two more readers |
| Writes, computed | 47 MB/s at least: a receipt, a member's signature and a pledge, twice | About 30 |
| Trust | Unchanged | No member's signature is held for a colleague who is offline, and confirmations and joiners rest on those. The log's reader and the devices need new rules for evidence |

Neither reaches 3 cores, so the first was built. The second was only weighed.

## What changed

| Change | Gain by itself |
|---|---|
| **A change logs a patch** against the record before (`Patches`), and half as much is copied | Writes fell from 19.1 MB/s to 8.0, of which lodgements were 1.3 in both (one run each). Finding the patch takes 3% of the cores, and on virtual machines appending fell from 8% to 2%. A start reads 3 to 6 times the table, where it read 2 to 4 |
| **Most members leave an entry that is under a second old to the others** (`FreshEntries`) | Computed: 1.6 reports a message become 1.3. Not measured apart. At full size on hosts that lost a fifth of their time, devices still sent 1.7 KB a message, as before. A second does not cover a lag of seconds |
| **Short reports** (`ShortReports`) | About 220 bytes of 620, by the layout |
| A hash is encoded in one step, and patches are sought at every third byte | 6% of an owner that was driven alone, side by side, once |

Leaving an entry to others takes up to 0.9 s of the 15, if nobody else reports it. A device does so only if it has checked that the witness's head is on its own chain. Otherwise a relay could give one side of a fork an entry just before each turn, and that side would never answer.

## Together

`short-shift.json` at 0.12 on 12 nodes, 4 shards and 3 witnesses, three runs each in turn on an idle 32-core machine. The newer build also lodges entries early, which is no part of this entry.

| | 0.6.0 | `0d15c386` |
|---|---|---|
| The table's log, MB/s | 23.4, 23.3, 23.4 | **7.2, 7.1, 7.2** |
| MB that devices sent witnesses, beside 212 of messages | 295, 293, 294 | **188, 186, 188** |
| Cores of owners | 0.55, 0.50, 0.49 | 0.49, 0.48, 0.48 |
| Of sockets | 0.31, 0.29, 0.28 | 0.29, 0.28, 0.28 |
| Of commits | 0.13, 0.07, 0.07 | 0.06, 0.06, 0.06 |
| Of lodgements | 0.40, 0.38, 0.35 | 0.52, 0.54, 0.51 |
| All | 1.60, 1.35, 1.30 | 1.49, 1.47, 1.43 |
| All that the kernel counts as written, MB/s | 30, 31, 31 | 406, 475, 301 |

The last row seems to be the new lodgements', since a witness that owns nothing shows it too. Whether those bytes reach the disk was not measured.
The table's log alone would be 60 MB/s for the hospital. On virtual machines a quarter of the hospital took 1.9 cores where it had taken 2.6, in one run each, and again with the new lodgements.

## A lost site

These were found by reading and in the simulation. None was timed under load.

| Wait or cost | Now |
|---|---|
| A fork that began with an owner's silence could take 6 s, two rounds and the grace: 18.5 s on a busy witness | The owner is given up after 4 s. A device that stays behind has whoever is ahead told at once. In `DetectionTimeTest`, which is not busy, all 20 seeds take under 10 s, and several did not |
| An owner that was cut off said at once that it was ready. At full load its copy takes about 90 s (computed), and after 15 it took over with no bookmark that it could translate. Every device was then listed in full | The other goes on until 15 s after the copy has ended |
| Each link had its own budget for listings, so with 51 witnesses a removal could wait for 26,000 | 4,096 for all links |
| Each closed link cost a pass over every user, and a site has dozens | Addresses go when their user next comes or goes |
| A third of a lost site's devices dialled another witness there, and waited 3 s | They try other zones first (`WitnessesOfALostSiteTest`) |
| A device with a removal waited 0.6 s for its first bulletin | It is greeted at once |

## Not built

| Idea | Why not |
|---|---|
| Subscribe at both owners while all is calm | Subscribing and an empty listing take an owner 1.2 to 3.2 µs a session, so 1 to 2 s for 600,000. Each connection would pay twice to save that. Devices that move already resume from bookmarks |
| Drop a pledge once a head covers it | 4% and a fifth of the writes. That head can be dropped with a node's key |
| No pledge for an ordinary message | 13%, and three fifths of the frames that devices send. A lost phone's last message would be dated only by the relay's word |
| Drop a repeated report unread | About 4%. Its poster may lack a seat, and would then never be told of a fork |
| Judge reports as bytes | Perhaps 10%, for a second copy of the rules |
| Keep reports, and replay them to the owner that takes over | With no notices every member reports every head, so that is 16 times the usual load |

## Wrong guesses

- **"The redesign will leave less code."** It added about 450 lines. Nothing that was there could go.
- **"Listings at a take-over are dear."** Only full ones are, and those came at the heal.
