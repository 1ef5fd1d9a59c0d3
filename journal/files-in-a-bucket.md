# Files in a bucket

## Problem

Photos are four fifths of what a hospital stores. Each crossed the links and the log that messages use, and stayed on three disks.

## Writing

| Option | |
|---|---|
| The leader writes to the bucket | The bytes would still share a link with messages |
| The gateway writes under a fresh name, and then the leader logs it | The first design. Someone who is no member could fill the bucket, and a crash leaves an object that only a listing finds |
| **The leader logs the name, then the gateway writes, and only then answers** | Chosen. A name without an object is only a draft, which expires |

The name is the conversation, the chunk's digest and a count. So a restored shard finds even the files that its backup never heard of.

## Deleting

Sweeping the objects that no shard names was rejected: a shard that was created again by mistake would delete every file.
Each replica erases in its own time, so replicas could disagree on whether a chunk that is sent again is new. Only the log therefore changes a name. The leader logs a release, which any upload in between voids, and deletes a week later by both its clock and the authority's.

## What failed

- Logging first had a cost that was missed. Every try during an outage counted among the user's 4,096 uncited chunks, for 30 days. A gateway whose last call failed now tries a write of its own before it asks the leader. `BucketFilesTest` showed 40 log entries for ten failed sends before that.
- The simulation's new check raised two false alarms. It let time pass after the audit of the chains. And it asked for the file of a message that a restore had lost with its revoked sender, in a part that was then wholly erased.

## Measured

On a shared machine with a load near 70 on 32 cores, one run: 40 photos of 1 MB a second beside a fiftieth of `brief-shift.json`.
A photo was saved in 119 ms at the median and 413 ms at p99, and text had a p99 of 74 ms. A node's disk ended 6 MiB larger than in a run without photos, which is 0.4% of their 1.5 GB.

**The aim of 200 photos a second beside a tenth of the peak, with text's p99 within a tenth, has not been shown.** No idle machine was free. A run with 100 a second, under a load of 250, collapsed: photos took 35 s, most sends were never saved, and the generator itself ran 33 s late.
`lab/bucket-benchmark 200 backup files` against `lab/bucket-benchmark 0` is the comparison to make.

Nothing yet reads the bucket through to find a lost object before somebody opens it.

## Beside a tenth of the hospital

`lab/bucket-benchmark`, one run each, on 18 cores of a shared machine. Those cores also ran the generator, the photos' senders and SeaweedFS, whose data was in memory.

| Arguments | Delivery p50 | p99 | Relay's cores | Worst lag of the backup |
|---|---|---|---|---|
| `0` | 31 ms | 133 ms | 4.33 | |
| `0 backup` | 29 ms | 73 ms | 4.22 | 6 s |
| `200 backup files` | Never | Never | 5.68 | 7 s |

The noise between runs is larger than any cost of the backup, so these cannot put a figure on that.

The run with photos missed its target by far. Text fell behind within nine seconds, leaders changed ten times, and 54% of the peak's deliveries and 24 changes of members were unfinished at the end.
No saved message was lost. All 7,600 photos were saved, after a median of 44 s. The generator ran 1.2 s late at p99, so the cores may simply have run out. We did not trace it.
The next run needs the bucket and the senders on other machines.
[That run, and the cause](files-give-way.md), came later.
