package org.chainmail.storage;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Shows that a database has lost none of its earlier writes. RocksDB takes a manifest that was cut
 * short for a torn write, forgets the files that it listed, and replays the later writes all the
 * same.
 *
 * <p>Each commit adds its number to each family and deletes the last one's, and the first also adds
 * an origin. So a lost commit leaves a stale number behind, or takes the origin with it.
 */
public final class SyncTrail {
  private static final long ORIGIN = 0;

  private final Map<KeySpace, byte[]> prefixes;
  private long last;

  /**
   * Takes the trail's prefix in each family. Throws {@link StorageException} if writes are lost.
   */
  public SyncTrail(Records database, Map<KeySpace, byte[]> prefixes) {
    this.prefixes = prefixes;
    List<List<Long>> trails =
        prefixes.entrySet().stream()
            .map(each -> numbersIn(database, each.getKey(), each.getValue()))
            .distinct()
            .toList();
    List<Long> numbers = trails.getFirst();
    if (trails.size() > 1
        || !(numbers.isEmpty() || (numbers.size() == 2 && numbers.getFirst() == ORIGIN))) {
      throw new StorageException(
          StorageException.Cause.DAMAGE, "the database has lost some of its earlier writes");
    }
    last = numbers.isEmpty() ? ORIGIN : numbers.getLast();
  }

  /** The number of the newest commit, or 0 before the first. */
  public long last() {
    return last;
  }

  /** Adds the next commit's step to its changes. */
  public Changes extend(Changes changes) {
    prefixes.forEach(
        (space, prefix) -> {
          changes.put(space, key(prefix, last + 1), Changes.NOTHING);
          if (last == ORIGIN) {
            changes.put(space, key(prefix, ORIGIN), Changes.NOTHING);
          } else {
            changes.delete(space, key(prefix, last));
          }
        });
    last++;
    return changes;
  }

  private static byte[] key(byte[] prefix, long number) {
    return Bytes.concat(prefix, Longs.toByteArray(number));
  }

  private static List<Long> numbersIn(Records database, KeySpace space, byte[] prefix) {
    List<Long> numbers = new ArrayList<>();
    database.scan(
        space, prefix, (key, _) -> numbers.add(ByteBuffer.wrap(key).getLong(prefix.length)));
    return numbers;
  }
}
