package org.chainmail.storage;

import java.nio.file.Path;
import java.util.Optional;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Ordered keys and their values. Thread-safe. Every failure is a {@link StorageException}. */
public interface Database extends AutoCloseable {
  byte @Nullable [] get(KeySpace space, byte[] key);

  /**
   * Visits keys with a prefix in order, from {@code start}, until the visitor returns false. It
   * sees no write that is made meanwhile.
   */
  void scan(KeySpace space, byte[] prefix, byte[] start, BiPredicate<byte[], byte[]> visitor);

  default void scan(KeySpace space, byte[] prefix, BiPredicate<byte[], byte[]> visitor) {
    scan(space, prefix, prefix, visitor);
  }

  /** The last key with a prefix that is not after {@code limit}. */
  Optional<byte[]> floorKey(KeySpace space, byte[] prefix, byte[] limit);

  /** Makes all the changes or none. */
  void write(Changes changes);

  /** Makes the logged writes so far survive a loss of power, and not only a crash. */
  void sync();

  /** Makes all writes durable, and puts a copy in a new folder. Writes go on meanwhile. */
  void snapshot(Path newFolder);

  /** The size of a whole family's files. */
  long familyBytes(KeySpace space);

  /** Rewrites all of a family's files, blob files too, without what was overwritten or deleted. */
  void rewriteFamily(KeySpace space);

  /** About the size of the files that {@link #rewrite} would copy. */
  long bytesOf(KeySpace space, byte[] prefix);

  /** Rewrites the files that hold a prefix, without what was deleted. Leaves blob files alone. */
  void rewrite(KeySpace space, byte[] prefix);

  /**
   * For a family whose keys only rise, so that compaction never merges its files. If more than
   * {@code allowed} of them are small, merges some of the oldest, copying up to 2 GiB.
   */
  void mergeSmallFiles(KeySpace space, int allowed);

  /** Each flush that has a large value adds one, and only {@link #rewriteFamily} merges them. */
  long blobFiles(KeySpace space);

  @Override
  void close();
}
