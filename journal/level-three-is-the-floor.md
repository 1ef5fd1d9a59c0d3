# Level 3 is the floor

## The problem

Release 0.6.0 served at three feature levels. About 57 checks in 48 files chose between them, and each new feature had to work at all three.
A rolling upgrade only has to span one release. But a hospital on 0.6.0 may never have raised its level, and folders and backups of every release must open.
Once the checks are gone, this release writes the forms of level 3 whatever the level is, and a program of 0.5.0 beside it could call those tampering.

## What happens below level 3

| Option | Verdict |
|---|---|
| Refuse such folders, and send the operator to 0.6.0 | Not built. An old backup would open only with a program that may no longer be at hand |
| The authority signs level 3 when it opens such a directory | Not built. One server that is upgraded out of turn would shut out every older device and server, for good, with nobody asked |
| A start-up option, or an offline command, that raises the level | Not built. Three hosts replicate the directory, so an offline edit needs a second way to write it |
| **Servers start, but wait. `cluster level 3` works as ever** | Built. The rise keeps its checks and its count of devices, and a server can go back until then |

So the question is asked where programs meet:

- A node or witness whose copy of the directory is below 3 waits before it opens anything else on its disk. It follows the authority meanwhile, so it counts as ready for the rise.
- One with an empty disk cannot know yet. Once it does, it admits no device.
- Below 3, a node or authority host links only with this release. Three hosts must link to sign the rise.
- The authority answers only what the rise needs. That includes revoking, since a scrapped server holds the level down.
- A device refuses a node whose welcome is below 3.

`up` raises a cluster in one folder by itself, if every server was down. Nothing older can then be running but devices, and this release could not serve those anyway.

The checks that stay decide how stored things are read: a replica goes by the level in its own log, and a witness owes datings only for revocations since level 3.

## What went wrong on the way

- `TestWard` ran at level 1, so `ConditionsTest` had never seen a message that names its patient. Its property test took a title on the nurse's screen for one that she had read. She now marks it as read.
- The simulation's upgrade theme moved from level 1 to 3, and seed 59 then broke `SETTLES`. A send was written under a clock that was 42 minutes fast, the clock was put right, and the device restarted. The manual says that such a send expires, and the checker did not know that.
- An expected failure in `BucketFilesTest` passed, with the bug untouched. It depended on the phase of a timer, and now tries four phases.

## Fixtures of work in progress

Earlier fixtures held one witness, one authority host and no bucket or connector. `record-working` records all of those with a real release, in under 500 kB.

- An unpacked folder is a copy, and a copy refuses what waited in it. That would hide a broken migration of the outbox, so the test deletes the store's birthmark.
- A send expires within a year. After that the test expects each to be listed as expired, with its words. Changes, withdrawals and team calls expire in minutes, so the fixture shows only that they are still read and reported.
- A tag, a founding and a team call are queued only after the relay has answered. Killing the witnesses, and not the nodes, leaves them waiting. After the first such write, reads wait too, so no file or notice could be left waiting.
- The cluster's map holds the buckets' absolute paths, so they go through a link in `/tmp`.
