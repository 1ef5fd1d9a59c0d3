package org.chainmail.consensus.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.chainmail.consensus.peer.Position;
import org.chainmail.wire.identity.PrivateFiles;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's log, in files of consecutive entries. Every change but {@link #appendSoon} is durable
 * once it returns. One thread changes it, and any may read.
 */
public final class SegmentLog implements AutoCloseable {
  public static final int SEGMENT_BYTES = 16 << 20;

  /** Raft asks for the term of the last few entries all the time, so they stay in memory. */
  private static final int RECENT_ENTRIES = 32;

  private static final int MAX_RECENT_ENTRY_BYTES = 1 << 20;
  private static final int MOST_SYNCS_AT_ONCE = 8;
  private static final Logger log = LoggerFactory.getLogger(SegmentLog.class);

  private final Path folder;
  private final int segmentBytes;
  private final SpareFiles spares;
  private final ConcurrentNavigableMap<Long, RaftSegment> segments = new ConcurrentSkipListMap<>();
  private final ConcurrentNavigableMap<Long, LogRecord> configurations =
      new ConcurrentSkipListMap<>();
  private final AtomicReferenceArray<@Nullable LogRecord> recent =
      new AtomicReferenceArray<>(RECENT_ENTRIES);
  private volatile Position last = Positions.START;
  private volatile long lastWritten;

  /** Each completes after those before it. */
  private final Queue<CompletableFuture<Void>> syncs = new ArrayDeque<>();

  private volatile CompletableFuture<Void> allSynced = CompletableFuture.completedFuture(null);

  private SegmentLog(Path folder, int segmentBytes) {
    this.folder = folder;
    this.segmentBytes = segmentBytes;
    spares = new SpareFiles(folder, segmentBytes);
  }

  /** Reads only the files that reach past the snapshot. Older ones are checked when first used. */
  public static SegmentLog open(Path folder, long snapshotIndex, int segmentBytes)
      throws IOException {
    SegmentLog opened = new SegmentLog(folder, segmentBytes);
    try {
      opened.load(snapshotIndex);
      return opened;
    } catch (IOException e) {
      opened.close();
      throw e;
    }
  }

  private void load(long snapshotIndex) throws IOException {
    Disk.createFolder(folder);
    spares.deleteLeftovers();
    for (Path file : Disk.list(folder)) {
      if (Disk.name(file).endsWith(RaftSegment.SUFFIX)) {
        add(new RaftSegment(file));
      }
    }
    if (segments.isEmpty()) {
      add(RaftSegment.create(folder, snapshotIndex + 1));
    }
    if (firstIndex() > snapshotIndex + 1) {
      throw new DamageException(folder, "entry " + (snapshotIndex + 1) + " is missing");
    }
    ByteBuffer buffer =
        ByteBuffer.allocate(
            segments.values().stream().mapToInt(RaftSegment::fileBytes).max().orElse(0));
    for (RaftSegment segment : segments.values()) {
      Long next = segments.higherKey(segment.firstIndex());
      if (next == null) {
        segment.scanLast(buffer, this::noteConfiguration);
      } else if (next > snapshotIndex + 1) {
        segment.scanSealed(next, buffer, this::noteConfiguration);
      }
    }
    findLast();
  }

  public long firstIndex() {
    return segments.firstKey();
  }

  /**
   * The last synced entry. If the log is empty its term is 0, and its index is before the first.
   */
  public Position last() {
    return last;
  }

  /** The last entry that can be read, synced or not. */
  public long lastWritten() {
    return lastWritten;
  }

  /** Completes once all that has been written so far is synced. */
  public CompletableFuture<Void> whenSynced() {
    return allSynced;
  }

  /** Whether the entries from this index on are so new that reading them hardly needs the disk. */
  public boolean isRecent(long index) {
    return index > last.getIndex() - RECENT_ENTRIES;
  }

  /** The configuration entries after an index, which is at least that of the snapshot. */
  public List<LogRecord> configurationsAfter(long index) {
    return List.copyOf(configurations.tailMap(index, false).values());
  }

  /** To within one file. */
  public long bytesAfter(long index) {
    Long from = segments.floorKey(index + 1);
    return segments.tailMap(from == null ? 0 : from).values().stream()
        .mapToLong(RaftSegment::usedBytes)
        .sum();
  }

  /** Null if the log does not hold that index. */
  public @Nullable LogRecord read(long index) throws IOException {
    LogRecord cached = recent.get(slot(index));
    if (cached != null && cached.index() == index) {
      return cached;
    }
    Map.Entry<Long, RaftSegment> holder = segments.floorEntry(index);
    if (holder == null || index > lastWritten) {
      return null;
    }
    try {
      return scanned(holder.getValue()).read(index);
    } catch (ClosedChannelException _) {
      return null; // It was compacted away just now.
    }
  }

  public void append(List<LogRecord> records) throws IOException {
    awaitSyncs();
    segmentFor(records).append(records);
    onWritten(records);
    last = records.getLast().position();
  }

  /** Returns once they can be read. Their sync does not wait for earlier ones to end. */
  public CompletableFuture<Void> appendSoon(List<LogRecord> records, Executor syncers)
      throws IOException {
    awaitSyncsBeyond(MOST_SYNCS_AT_ONCE - 1);
    RaftSegment segment = segmentFor(records);
    FileChannel unsynced = segment.appendUnsynced(records);
    int end = segment.usedBytes();
    onWritten(records);
    allSynced =
        allSynced.runAfterBoth(
            CompletableFuture.runAsync(() -> forceAndClose(unsynced), syncers),
            () -> {
              segment.onSynced(end);
              last = records.getLast().position();
            });
    syncs.add(allSynced);
    return allSynced;
  }

  private static void forceAndClose(FileChannel file) {
    try (file) {
      file.force(false);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void awaitSyncs() throws IOException {
    awaitSyncsBeyond(0);
  }

  private void awaitSyncsBeyond(int most) throws IOException {
    for (; syncs.size() > most; syncs.remove()) {
      try {
        syncs.element().join();
      } catch (CompletionException e) {
        throw new IOException("the log in " + folder + " could not be synced", e.getCause());
      }
    }
  }

  private RaftSegment segmentFor(List<LogRecord> records) throws IOException {
    if (records.getFirst().index() != lastWritten + 1) {
      throw new IllegalStateException(
          "entry " + records.getFirst().index() + " does not follow " + lastWritten);
    }
    if (lastSegment().usedBytes() < segmentBytes) {
      return lastSegment();
    }
    awaitSyncs(); // Only the last file may have a torn end.
    return add(spares.newSegment(lastWritten + 1));
  }

  private void onWritten(List<LogRecord> records) {
    for (LogRecord record : records) {
      noteConfiguration(record);
      recent.set(
          slot(record.index()),
          record.payload().remaining() <= MAX_RECENT_ENTRY_BYTES ? record : null);
    }
    lastWritten = records.getLast().index();
  }

  /** Frees the files that hold only entries before {@code index}. */
  public void dropBefore(long index) throws IOException {
    awaitSyncs();
    if (index > last.getIndex() + 1) {
      restartAt(index);
      return;
    }
    RaftSegment newest = lastSegment();
    if (newest.firstIndex() < index) {
      // A quiet shard might never fill this file, and would keep erased messages in it for ever.
      add(RaftSegment.create(folder, newest.nextIndex()));
    }
    spares.deleteOld();
    Long kept = segments.floorKey(index);
    remove(segments.headMap(kept == null ? 0 : kept).values(), true);
    configurations.headMap(index).clear();
  }

  public void dropAfter(long index) throws IOException {
    awaitSyncs();
    if (index < last.getIndex()) {
      RaftSegment holder =
          scanned(Objects.requireNonNull(segments.floorEntry(index + 1)).getValue());
      forgetAfter(index);
      remove(segments.tailMap(index + 1, false).descendingMap().values(), false);
      holder.truncate(index + 1);
      findLast();
    }
  }

  /** Drops every entry, to continue after a snapshot. */
  public void restartAt(long nextIndex) throws IOException {
    awaitSyncs();
    forgetAfter(0);
    remove(segments.descendingMap().values(), false);
    add(RaftSegment.create(folder, nextIndex));
    findLast();
  }

  /** Copies the entries after an index while the log is in use. */
  void copyAfter(long index, Path destination) throws IOException {
    Disk.createFolder(destination);
    Long from = segments.floorKey(index + 1);
    for (RaftSegment segment : List.copyOf(segments.tailMap(from == null ? 0 : from).values())) {
      Path copy = destination.resolve(Disk.name(segment.file()));
      int synced = segment.usedBytes();
      Files.copy(segment.file(), copy);
      if (!segments.containsValue(segment)) {
        throw new NoSuchFileException(segment.file().toString()); // It may be being written over.
      }
      try (var channel = FileChannel.open(copy, StandardOpenOption.WRITE)) {
        channel.truncate(synced).force(true); // What was written meanwhile may have holes.
      }
    }
    PrivateFiles.syncFolder(destination);
  }

  @Override
  public void close() {
    segments.values().forEach(SegmentLog::closeQuietly);
  }

  private RaftSegment scanned(RaftSegment segment) throws IOException {
    Long next = segments.higherKey(segment.firstIndex());
    if (next != null) {
      segment.ensureScanned(next);
    }
    return segment;
  }

  private void findLast() throws IOException {
    long index = lastSegment().nextIndex() - 1;
    Map.Entry<Long, RaftSegment> holder = segments.floorEntry(index);
    LogRecord record = holder == null ? null : scanned(holder.getValue()).read(index);
    recent.set(slot(index), record);
    lastWritten = index;
    last = Positions.of(record == null ? 0 : record.term(), index);
  }

  private void forgetAfter(long index) {
    configurations.tailMap(index, false).clear();
    for (int i = 0; i < RECENT_ENTRIES; i++) {
      recent.set(i, null);
    }
  }

  /** In the order given, which must leave the remaining files consecutive after a crash. */
  private void remove(Collection<RaftSegment> doomed, boolean reusable) throws IOException {
    List<RaftSegment> removed = List.copyOf(doomed);
    for (RaftSegment segment : removed) {
      segments.remove(segment.firstIndex());
      if (!reusable || !spares.take(segment)) {
        Files.delete(segment.file());
      }
    }
    if (!removed.isEmpty()) {
      PrivateFiles.syncFolder(folder);
      // The blocks are freed on close, which is too slow to hold up appends for.
      Thread.ofPlatform()
          .daemon()
          .name("log-release")
          .start(() -> removed.forEach(SegmentLog::closeQuietly));
    }
  }

  private RaftSegment add(RaftSegment segment) {
    segments.put(segment.firstIndex(), segment);
    return segment;
  }

  private RaftSegment lastSegment() {
    return segments.lastEntry().getValue();
  }

  private void noteConfiguration(LogRecord record) {
    if (record.isVoters()) {
      // Encoded again, because the payload may be a slice of a buffer that is used again.
      configurations.put(
          record.index(), LogRecord.of(record.term(), record.index(), record.voters()));
    }
  }

  private static int slot(long index) {
    return Math.floorMod(index, RECENT_ENTRIES);
  }

  private static void closeQuietly(RaftSegment segment) {
    try {
      segment.close();
    } catch (IOException e) {
      log.warn("Could not close {}", segment.file(), e);
    }
  }
}
