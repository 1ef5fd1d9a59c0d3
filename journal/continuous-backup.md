# Continuous backup

## Problem

A backup was a whole copy of each replica, made by hand. A disaster lost everything since the last, and several bugs came from backups of different ages.

## Who sends, and what follows what

| Option | |
|---|---|
| The leader sends, and writes a manifest last | Messages wait for the leader. Two leaders, or a cluster that restarts on empty disks, could write over the one manifest, and not every S3 server has a conditional write |
| One replica is elected to send | One that is up, and cannot reach the bucket, would have to be deposed |
| **Any replica sends, and objects are named by Raft's terms and indexes** | Chosen. Names alone say which pieces follow each other, so overlaps do no harm and nothing is overwritten. Replicas take turns at 2, 5 and 8 s, the leader last |

A shard that starts again empty soon has the newest history, so a restore takes the longest.

The first design sent each hourly snapshot. But no two replicas have the same files, and a week of hourly ones would keep every compaction. The log is continuous, so one a day is enough, from the same replica.
Files go in parts of 4 MiB that are named by their hash, which also leaves no multipart upload to abandon. The nodes send their own copy of the directory, so the authority needs no key to the bucket. Its mutes and timetables are thus left out.

`cluster backup` stays. A cluster with no bucket has no other way, and its folder is the format of earlier releases.

## The client

It is Amazon's SDK, without its Netty client. Its defaults ask a cloud's metadata address for a missing key or region, and Amazon for a missing endpoint, so all three are set from the variables, and a missing one is an error.
Many projects report that other servers refuse its trailing checksums, so those are off, and every object carries a hash or checksum of ours. Only SeaweedFS 4.18 has been tried, over plain HTTP.

## Measured

On a shared machine whose load was 60 to 100 on 32 cores, one run each, with SeaweedFS on loopback.

| What | Result |
|---|---|
| The worst lag, sampled each second in three runs of `lab/bucket-benchmark` | 4, 4 and 6 s. The first had a load of 250 |
| The backup's own threads, for 12 s at a fiftieth of the peak | 0.8% of the nodes' processor time |
| Restoring three nodes at once to one disk: 1.4 GB of log | 125 to 130 MB/s for each, and 15 s with the command's start |
| The same from a snapshot: 1.2 GB | 184 to 200 MB/s, and 10 s |
| Starting the cluster after those | 16 and 12 s |
| Verifying 1.4 GB | 4.3 s |

**Its effect on p99 is not known.** No idle machine was free. One run with only the backup had a p99 of 5.2 s, with the generator itself 4.4 s late, and the next, with photos too, had 74 ms.

## Every disk destroyed under load

`DisasterBenchmark` has 200 devices write while it kills three nodes and deletes their data. The witness and the authority keep theirs. It runs `cluster restore`, `up` and `cluster resume`.
Then the writers go offline, and a device that was off throughout reads everything. All this ran on 14 cores of a shared machine, with SeaweedFS's data in memory and the nodes on one disk.

| Messages a second | Backup | Its age at the kill | Rate for each node | `restore`, `up`, `resume` | Saved | Of unknown fate | The reader |
|---|---|---|---|---|---|---|---|
| 300 | 1,084 MB | 2 s | 102 to 105 MB/s | 15, 47, 8 s | 33,551 | 39 | Not judged: the drill read each successor twice |
| 500 | 1,085 MB | 1 s | 28 to 30 | 54, 61, 15 s | 88,215 | 252 | Got each saved message once |
| 500 | 1,107 MB | 3 s | 27 to 29 | 50, 60, 15 s | 86,514 | 209 | Got every saved message, and three more |
| 500 | 5 MB | 2 s | | 5, 10, 4 s | 29,586 | 67 | Got each saved message once |

The second and third ran under a load of about 140.

The three extra messages are not explained. A send of unknown fate may [be handed back later](../docs/restore.md#a-send-that-was-on-its-way), which is the likely cause, but the drill then counted that together with a repeat. It now tells them apart, and the fourth run had neither.

The drill was later run four more times at that size, with 500 messages a second and three witnesses.

| Saved, and read once | Of unknown fate, and never read | Anything else |
|---|---|---|
| 41,100 | 80 | 0 |
| 48,096 | 195 | 0 |
| 45,900 | 87 | 0 |
| 44,667 | 96 | 0 |

So none of 179,763 was repeated. An independent check's twelve small restores had no repeat either, and had three sends of unknown fate that later landed, which the old drill would have counted as extra. The first run itself cannot be examined.
