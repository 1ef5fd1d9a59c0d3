package org.chainmail.consensus.replica;

import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Throwables;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.chainmail.consensus.peer.Voters;
import org.chainmail.consensus.storage.LogRecord;
import org.chainmail.consensus.storage.SegmentLog;
import org.chainmail.protocol.Level;
import org.chainmail.wire.monitor.SyncTimes;
import org.jspecify.annotations.Nullable;

/**
 * Lets JRaft use a {@link SegmentLog}, and times its syncs. JRaft writes one batch at a time, so on
 * a slow disk a follower's are reported as stored before their sync ends, and {@link InboundRaft}
 * holds its answers instead. A leader's are not, since JRaft counts those towards a commit.
 */
final class LogAdapter implements LogStorage {

  private static final long DROP_AFTER_MILLIS = 1_000;

  private final ReplicaContext context;
  private final SegmentLog log;
  private final Timer syncs;
  private long resets;
  private boolean shutDown;
  private volatile Executor syncers;
  private final SyncTimes times = new SyncTimes();
  private final Queue<Long> syncingSinceNanos = new ConcurrentLinkedQueue<>();
  private volatile long followedTerm;

  private final AtomicLong appendedBytes = new AtomicLong();

  LogAdapter(ReplicaContext context) {
    this.context = context;
    this.log = context.store().log();
    this.syncers = context.services().workers();
    this.syncs =
        Timer.builder("chainmail.log.sync")
            .description("Writing and syncing a batch of log entries")
            .register(context.services().meters());
  }

  /** The time that the oldest sync in progress has taken, or 0. */
  long syncingNanos(long nowNanos) {
    Long since = syncingSinceNanos.peek();
    return since == null ? 0 : nowNanos - since;
  }

  /** Another replica leads that term, so this one never counts its entries towards a commit. */
  void onFollowing(long term) {
    followedTerm = term;
  }

  /** Stands in for a slow disk. */
  @VisibleForTesting
  void syncOn(Executor slow) {
    syncers = slow;
    times.record(TimeUnit.DAYS.toNanos(1));
  }

  long appendedBytes() {
    return appendedBytes.get();
  }

  @Override
  public boolean init(LogStorageOptions options) {
    for (LogRecord record : log.configurationsAfter(context.store().snapshotIndex())) {
      Voters voters = record.voters();
      options
          .getConfigurationManager()
          .add(
              new ConfigurationEntry(
                  new LogId(record.index(), record.term()),
                  PeerIds.configuration(voters.getNodesList()),
                  PeerIds.configuration(voters.getOldNodesList())));
    }
    return true;
  }

  @Override
  public long getFirstLogIndex() {
    return log.firstIndex();
  }

  @Override
  public long getLastLogIndex() {
    return log.lastWritten();
  }

  @Override
  public @Nullable LogEntry getEntry(long index) {
    try {
      LogRecord record = log.read(index);
      return record == null ? null : toEntry(record);
    } catch (IOException e) {
      context.fail(e);
      return null;
    }
  }

  @Deprecated
  @Override
  public long getTerm(long index) {
    LogEntry entry = getEntry(index);
    return entry == null ? 0 : entry.getId().getTerm();
  }

  @Override
  public boolean appendEntry(LogEntry entry) {
    return appendEntries(List.of(entry)) == 1;
  }

  @Override
  public synchronized int appendEntries(List<LogEntry> entries) {
    long startNanos = System.nanoTime();
    syncingSinceNanos.add(startNanos);
    List<LogRecord> records = entries.stream().map(LogAdapter::toRecord).toList();
    entries.forEach(entry -> appendedBytes.addAndGet(entry.getData().remaining()));
    if (mayOverlap(records)) {
      return context.attempt(() -> appendSoon(records, startNanos)) ? entries.size() : 0;
    }
    boolean synced = context.attempt(() -> log.append(records));
    onSyncEnded(startNanos);
    return synced ? entries.size() : 0;
  }

  private boolean mayOverlap(List<LogRecord> records) {
    return times.areSlow()
        && records.getFirst().term() == followedTerm
        && records.getLast().term() == followedTerm
        && records.stream().noneMatch(LogRecord::isVoters)
        && Level.stated(context.services().reports().of(context.self()).getLevel())
            .isAtLeast(Level.FOUR);
  }

  private void appendSoon(List<LogRecord> records, long startNanos) throws IOException {
    var _ =
        log.appendSoon(records, syncers)
            .whenComplete(
                (_, failure) -> {
                  onSyncEnded(startNanos);
                  if (failure != null) {
                    context.fail(Throwables.getRootCause(failure));
                  }
                });
  }

  private void onSyncEnded(long startNanos) {
    syncingSinceNanos.remove(startNanos);
    long tookNanos = System.nanoTime() - startNanos;
    times.record(tookNanos);
    syncs.record(tookNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public synchronized boolean truncatePrefix(long firstIndexKept) {
    if (firstIndexKept > log.lastWritten() + 1) {
      return reset(firstIndexKept);
    }
    // JRaft reads an entry after checking its index and releasing its lock, and stops the replica
    // if the entry is gone by then.
    long resetsBefore = resets;
    CompletableFuture.delayedExecutor(
            DROP_AFTER_MILLIS, TimeUnit.MILLISECONDS, context.services().workers())
        .execute(() -> dropBefore(firstIndexKept, resetsBefore));
    return true;
  }

  private synchronized void dropBefore(long index, long resetsBefore) {
    if (!shutDown && resets == resetsBefore) {
      context.attempt(() -> log.dropBefore(index));
    }
  }

  @Override
  public synchronized boolean truncateSuffix(long lastIndexKept) {
    return context.attempt(() -> log.dropAfter(lastIndexKept));
  }

  @Override
  public synchronized boolean reset(long nextLogIndex) {
    resets++;
    return context.attempt(() -> log.restartAt(nextLogIndex));
  }

  @Override
  public synchronized void shutdown() {
    shutDown = true;
    context.attempt(log::awaitSyncs);
  }

  private static LogRecord toRecord(LogEntry entry) {
    LogId id = entry.getId();
    if (entry.getType() != EntryType.ENTRY_TYPE_CONFIGURATION) {
      return new LogRecord(id.getTerm(), id.getIndex(), false, entry.getData().slice());
    }
    return LogRecord.of(
        id.getTerm(),
        id.getIndex(),
        Voters.newBuilder()
            .addAllNodes(PeerIds.nodes(entry.getPeers()))
            .addAllOldNodes(PeerIds.nodes(entry.getOldPeers()))
            .build());
  }

  private static LogEntry toEntry(LogRecord record) {
    LogEntry entry =
        new LogEntry(
            record.isVoters() ? EntryType.ENTRY_TYPE_CONFIGURATION : EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(record.index(), record.term()));
    if (record.isVoters()) {
      Voters voters = record.voters();
      entry.setPeers(PeerIds.of(voters.getNodesList()));
      entry.setOldPeers(
          voters.getOldNodesCount() == 0 ? null : PeerIds.of(voters.getOldNodesList()));
    } else {
      entry.setData(record.payload().slice());
    }
    return entry;
  }
}
