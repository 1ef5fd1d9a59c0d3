# Which Raft, and how much of it

Three Java libraries were run at 40,000 messages of 400 bytes a second: three JVMs on 14 cores, 12
groups, loopback without TLS, a trivial state machine, mostly one run for each cell.

| Stack | Commit p50 / p99, ms | Cores | Cores with 5 ms between proposals | Gap after kill -9 / SIGSTOP, ms |
|---|---|---|---|---|
| Ratis 3.3.0, gRPC | 2.3 / 7.0 | 11.2 | 4.0 | 645 / 602 |
| SOFAJRaft 1.4.1, as shipped | 1.7 / 6.1 | 9.7 | 3.4 | 442 / 1,516 |
| SOFAJRaft, prototype transport and log | 1.5 / 5.2 | 7.1 | 2.7 | 419 / 479 |
| MicroRaft 0.9, prototype transport and log | 1.8 / 5.5 | 3.4 | 2.2 | 385 / 381 |

All carried ten times the load, so safety and hooks decided.

- Given two overlapping crafted appends, a Ratis follower acknowledged entries that it had not
  stored, 50 times of 50. No real leader was seen to cause that. A rolled-back replica also stayed
  stuck in one group of three, in both trials.
- MicroRaft keeps its log and snapshots on the heap, and its source never lowers a follower's match
  index, which a returning replica needs.
- JRaft caught up both wiped and rolled-back replicas, and lets its transport and stores be replaced.
  That also removes Bolt and Hessian, which deserialize arbitrary classes.

## What reading JRaft's source changed

- **Read barriers.** During a change of voters it confirms a read with the new voters alone, while
  the old ones could still elect another leader. The relay freezes a conversation when a confirmed
  read lacks a receipted entry, so a stale read would do harm. A barrier now commits an empty entry
  while voters change.
- **Terms.** It carries on after failing to store a higher term. Our adapter refuses every reply once
  any write has failed.
- **Snapshots.** Its copier never checks what it fetched, and ignores a failed sync on close. We keep
  only its decisions about when to save and send. File names mean nothing across replicas, since each
  RocksDB numbers its own, so reuse needs a matching checksum.

## The log

Six threads each appended and synced 8 KB every 3 ms, on ext4 on a busy virtual machine (load average
about 60). The last two of three rounds:

| Log | Append p50, ms | CPU for each append, µs |
|---|---|---|
| JRaft's RocksDB log, with its CRC-64 | 0.74, 0.88 | 341, 386 |
| A plain file that grows | 0.71, 0.74 | 240, 235 |
| Our files, zero-filled 1 MiB ahead, with CRC-32C | 0.43, 0.40 | 207, 177 |

A sync that does not grow the file needs no journal commit. The p99s (2 to 6 ms) did not separate the
three. Having our own format also lets a torn write be told from damage: each record names the write
that it was part of, and a write starts only after the last was synced. The difference matters because
power loss tears every replica's log at once, and treating that as damage would empty them all.

One log for all of a node's groups was not built. With one shard a node and 5 ms between proposals, a
node syncs 600 times a second for 0.4 ms each, so few syncs would overlap and be shared.

## Catching up

A node that returns should need only the log, since a snapshot can be the whole history. Three nodes in
one process, with machines that do nothing, logged 30 MB a second each. One stopped for 25 s, holding
890 MB of log. It was confirmed 0.5 s after it started and had caught up after 11.6 s, with no
snapshot. Commit p99 was 19 ms while it was away and 65 ms while it caught up. All three shared one
disk and one heap, at a load average over 100, so this does not show what separate machines would do,
and it does not show that a return leaves p99 alone.

## Where the CPU goes

Half of the samples are in the kernel. The log's threads take 32% (`fdatasync` alone 17%), the link
threads 26%, and JRaft's three other hand-offs 15%. So the cost follows proposals and not messages,
and the relay paces its proposals. Routine appends and their replies are handled on the link thread,
which saves two hand-offs for each follower. [wake-ups.md](wake-ups.md) has the later savings.

## Debugging it

JRaft logs more with `-Dorg.slf4j.simpleLogger.log.com.alipay.sofa.jraft=info`. It takes over `SIGUSR2`, which Java Flight Recorder's sampler also uses.
