package org.chainmail.relay.store;

import com.google.common.primitives.Shorts;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import org.chainmail.storage.Changes;
import org.chainmail.storage.GroupedLog;
import org.chainmail.storage.RecordLog;

/**
 * What has been erased but is still in a log's files. Each record is marked by its address, so only
 * the files that hold one are rewritten.
 */
enum Erased {
  BODIES(Table.ERASED_BODY),
  CHUNKS(Table.ERASED_CHUNK),
  WRAPS(Table.ERASED_WRAP);

  private static final int WRAPS_AT_A_TIME = 1 << 16;

  private final Table marks;

  Erased(Table marks) {
    this.marks = marks;
  }

  /** The body will leave the files, if the entry is a message. */
  static void markBody(long address, Changes changes) {
    changes.put(BODIES.marks, BODIES.markOf(address), Changes.NOTHING);
  }

  static void markChunk(long address, Changes changes) {
    changes.put(CHUNKS.marks, CHUNKS.markOf(address), Changes.NOTHING);
  }

  static void markWrap(GroupedLog.Place place, Changes changes) {
    changes.put(WRAPS.marks, WRAPS.markOf(place.address()), Shorts.toByteArray(place.group()));
  }

  boolean isIn(StoreFiles files) {
    return !marked(files, 0, Long.MAX_VALUE, 1).isEmpty();
  }

  /** Slow. Rewrites each file that holds a marked record, and gives false if it ran out of room. */
  boolean clear(StoreFiles files, LongPredicate hasRoomFor) {
    return switch (this) {
      case BODIES ->
          clear(
              files,
              files.entries().log(),
              hasRoomFor,
              it -> new EntryLog.Stored(it).withoutBody());
      case CHUNKS -> clear(files, files.chunks(), hasRoomFor, _ -> LocalChunks.erasedRecord());
      case WRAPS -> clearWraps(files, hasRoomFor);
    };
  }

  private boolean clear(
      StoreFiles files, RecordLog log, LongPredicate hasRoomFor, UnaryOperator<ByteBuffer> erase) {
    long end = log.end();
    for (long next = 0; ; ) {
      Map.Entry<Long, byte[]> first = marked(files, next, end, 1).firstEntry();
      if (first == null) {
        return true;
      }
      NavigableMap<Long, Long> sealed = files.sealedFiles(log, first.getKey());
      Map.Entry<Long, Long> file = Objects.requireNonNull(sealed.floorEntry(first.getKey()));
      if (!hasRoomFor.test(file.getValue())) {
        return false;
      }
      next = Objects.requireNonNull(sealed.higherKey(file.getKey()));
      Map<Long, byte[]> erased = marked(files, file.getKey(), next, Integer.MAX_VALUE);
      files.sync(); // Or a crash could bring back what points to these records.
      if (erased.keySet().stream().map(log::read).anyMatch(it -> !erase.apply(it).equals(it))) {
        log.rewrite(
            file.getKey(),
            next,
            (address, record) -> erased.containsKey(address) ? erase.apply(record) : record);
      }
      unmark(files, erased);
    }
  }

  private boolean clearWraps(StoreFiles files, LongPredicate hasRoomFor) {
    NavigableMap<Long, byte[]> erased = marked(files, 0, Long.MAX_VALUE, WRAPS_AT_A_TIME);
    if (!hasRoomFor.test(files.wraps().top().fileBytes())) {
      return false;
    }
    var _ = files.sealedFiles(files.wraps().top(), erased.lastKey());
    files
        .wraps()
        .erase(
            erased.entrySet().stream()
                .map(it -> new GroupedLog.Place(it.getKey(), Shorts.fromByteArray(it.getValue())))
                .toList());
    unmark(files, erased);
    return true;
  }

  private void unmark(StoreFiles files, Map<Long, byte[]> cleared) {
    Changes done = new Changes();
    cleared.keySet().forEach(address -> done.delete(marks, markOf(address)));
    files.facts().write(done);
  }

  private NavigableMap<Long, byte[]> marked(StoreFiles files, long from, long before, int most) {
    NavigableMap<Long, byte[]> found = new TreeMap<>();
    files
        .facts()
        .scan(
            marks,
            marks.key().toBytes(),
            markOf(from),
            (key, value) -> {
              long address = ChainStore.number(Arrays.copyOfRange(key, 1, key.length));
              return address < before && found.put(address, value) == null && found.size() < most;
            });
    return found;
  }

  private byte[] markOf(long address) {
    return marks.key().u64(address).toBytes();
  }
}
