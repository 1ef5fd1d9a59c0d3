# What we assume of our libraries

Each assumption about syncing, threads, errors and limits was read against the library's source. Five
were wrong. The fault runs had found none: each needs a narrow moment, a fault that they lack, or macOS.

| Library | Source read |
|---|---|
| SOFAJRaft 1.4.1, sqlite-jdbc 3.54.1.0, Corretto's provider 2.5.0, RocksDB 11.8.1 | That version |
| Netty 4.2.21 | That version of `netty-transport`. For the handlers, codecs and resolver only 4.2.8 was at hand, and tcnative's C was not read |
| SQLite 3.54.1, Conscrypt 2.9.0, Bouncy Castle 1.87 | Older development heads: 3.54.0, August 2026, and 1.86 |

## Wrong, and fixed

| We assumed | The source | What would have happened | Test |
|---|---|---|---|
| JRaft takes a repeated snapshot request | `SnapshotExecutorImpl.registerDownloadingSnapshot` accepts it even while the first copy loads, and `installSnapshot` then throws on a null copier | A link lost during a load stopped the whole node. `Inbound` now lets one request in at a time | `ReturningReplicaTest` |
| A read barrier stays on its node | `NodeImpl.readFollower` forwards it if the leader was deposed meanwhile, and `AbstractClientService.invokeWithDone` reports only a `RemotingException` | The barrier never completed | `FailoverTest` |
| RocksDB notices a missing file when it opens | It does for a table. A blob file is opened at its first read, and the error is an `IOError` whose subcode `portal.h` turns into `Undefined` | It counted as a failing disk, so the node stopped after every start, and the replica was never refilled | `ChainStoreTest` |
| `SQLiteConfig.enableFullSync` works | It sends `PRAGMA fullsync`. The name is `fullfsync`, and SQLite ignores what it does not know | On macOS a power cut could undo a commit, and with it a queued send or part of a view | `SqliteStoreTest` |
| Netty's `connect` never blocks | `DefaultNameResolver.doResolve` asks the system on the event loop | A silent name server, met while dialling the witness, stalled the device's open connections | `HostLookupTest` |

## Right

| JRaft | Evidence |
|---|---|
| A follower acknowledges entries only after our sync returns, duplicates included | `LogManagerImpl.AppendBatcher.flush`; `StableClosureEventHandler` flushes before an empty event |
| A reply to a heartbeat or probe commits nothing | `Replicator.onAppendEntriesReturned` calls `commitAt` only for entries |
| One thread changes the log, in order | Appends, truncations and resets all go through `diskQueue` |
| A vote is on disk before it is cast or asked for | `NodeImpl.handleRequestVoteRequest`, `electSelf`. But `stepDown` carries on after a failed write, which `Inbound` covers |
| A proposal for another term is refused | `executeApplyingTasks` checks `expectedTerm`. It may also refuse one as busy and take the next, so the machine repeats the compare-and-swap |
| A barrier asks a majority, uses no lease, and waits for the apply | `readLeader`, `ReadOnlyServiceImpl.onApplied` |
| After a crash between a download and the log's reset, a stale log is dropped | `LogManagerImpl.setSnapshot` runs at every start |
| A save and a download never overlap | `doSnapshot` and `registerDownloadingSnapshot` refuse each other |
| Shortening the election timeout leaves heartbeats alone | `ReplicatorGroupImpl.resetHeartbeatInterval` sets a field that only `init` reads |
| No thread that reads the log is interrupted, which would close the file for all | `cancel(true)` reaches only timers that hand their work on |

| RocksDB | Evidence |
|---|---|
| With no write-ahead log, a crash keeps entries and the applied position together | With `atomic_flush`, `ScheduleFlushes`, `HandleWriteBufferManagerFlush`, `CompactRange` and `FlushAllColumnFamilies` all flush every family at once |
| A checkpoint holds all earlier writes | The Java call leaves `log_size_for_flush` at 0, so `GetLiveFilesStorageInfo` always flushes |
| A clean close loses nothing | `CancelAllBackgroundWork` flushes, as `avoid_flush_during_shutdown` is off |
| Reads check checksums | `verify_checksums` is on by default; `ChainStoreTest` flips a bit in a blob |
| An age cutoff of 1 rewrites every blob file | `ComputeBlobGarbageCollectionCutoffFileNumber` |
| Closing can cancel that rewrite from another thread | `compact_range_options.cc` keeps an atomic flag |
| The witness's hashed memtable can be read in order, by group or whole | `MemTableIterator` takes the bucket's iterator only for a prefix read, and else a sorted copy |
| Its prefix filter hides nothing in files from 0.1.0 | `BlockBasedTable::PrefixRangeMayMatch` skips the filter of a file that has no extractor |
| The witness's unsynced writes survive a crash of its process | `manual_wal_flush` is off |

| Netty | Evidence |
|---|---|
| A failed write with the void promise reaches `exceptionCaught` | `VoidChannelPromise.fireException0`, `unvoid` |
| With auto-read off, a peer gets at most one more frame in | `SslHandler.readIfNeeded` and `ByteToMessageDecoder.channelReadComplete` read on only while they have produced nothing |
| Replacing a decoder loses no bytes | `ByteToMessageDecoder.handlerRemoved` passes them on |
| Native TLS state is freed | An engine in `SslHandler.handlerRemoved0`. A renewed context only by its finalizer |
| Our clients never resume a session, so every certificate is checked | `OpenSslClientSessionCache.setSession` needs a host, and `newHandler` is given none |

| SQLite | Evidence |
|---|---|
| `FULL` syncs the write-ahead log at each commit, and its folder once | `sqlite3PagerSetFlags`, `walFrames`, `UNIXFILE_DIRSYNC` |
| Our own `BEGIN` holds under the driver's auto-commit | `DB.ensureAutocommit` gives up when its `begin` fails |
| Prepared statements can be kept | `DB.execute` closes one after an I/O error, but any error stops the device and closes the store |

| Cryptography | Evidence |
|---|---|
| A `Signature` can be reused after a failure | `OpenSslSignatureEdDsa` and `EvpSignatureBase` reset their buffers at each `init` |
| Corretto's key factory is chosen by a property | The provider's constructor reads it. It affects only speed |
| `validatePublicKeyFull` demands prime order | `checkPointOrderVar` |
| A wrap that does not open is a checked exception | `HpkeImpl.engineOpen` |
| Argon2 is version 1.3 | `Argon2Parameters.DEFAULT_VERSION` |
| A reused `Cipher` can seal again under one key | The JDK's `GaloisCounterMode` refuses only a repeated nonce |

## Left as they are

- The shared `WriteBufferManager` flushes the replica that is writing, not the fullest one.

## A second reading of the log and of offers

Every step of appending, truncating, compacting, saving and downloading was followed with a crash after
it. None loses a synced entry or brings back a replaced one. Four other faults came out:

- **A quiet shard never freed its newest log file**, so erased bodies stayed there. Compaction now starts a new file
  (`SegmentLogTest`).
- **A crash while restoring a snapshot left a whole database behind**, which erasure never reached. Opening
  now deletes it (`ChainStoreTest`).
- **A relink could leave out its body.** The header and signature stay good, so the plan took it for the run that it
  had judged. The state machine refused it and every run behind it, and the lane was closed, which also forgot who
  had missed offers. One member could repeat that at will. It now counts as a new run, is judged, and is held
  against its sender (`ContentionTest`).
- **A large run's extra time was unmetered.** A member who padded every run to 1 MiB and answered after 800 ms
  never missed a deadline, and put the others' p98 at 785 ms in simulation. Counting such answers as misses would
  have punished an admin whose key wraps are large, so each device has a budget instead (`Overtime`). The p98
  is now under 100 ms.
